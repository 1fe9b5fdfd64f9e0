#include "map/checks/input_sample.h"

#include <absl/strings/str_split.h>

#include <deque>
#include <map>
#include <numeric>
#include <set>

#include "genomics/reads/cut_selector.h"

namespace flockfork {
namespace {

constexpr size_t kMaxRecordCount = 3000;
constexpr size_t kMaxMateCount = 16;  // Further adjacent records of one name are left out.
constexpr size_t kMaxSampleBytes = size_t{1} << 20;
constexpr size_t kMaxSequenceBytes = size_t{256} << 10;
// Digits keep a name valid for a program that parses its last field as a number.
constexpr std::string_view kDuplicateNameSuffix = "9071";

struct SampledRecord {
  std::string text;
  size_t name_end_index = 0;  // The end of the template name in `text`.
  uint64_t input_record_index = 0;
};

struct SampledRecords {
  std::vector<std::vector<SampledRecord>> inputs;
  std::vector<size_t> boundary_indexes;  // The records before which the input can be cut.
  bool has_repeated_names = false;       // Other than those of adjacent mates.
  bool is_whole_input = false;
  bool is_shortened = false;
};

// The normalized text of one input, which stays in the cutter for the job.
class PeekedTaskSource : public TextSource {
 public:
  PeekedTaskSource(TaskCutter& cutter, size_t input_index, std::stop_token stop_token)
      : cutter_(cutter), input_index_(input_index), stop_token_(std::move(stop_token)) {}

  absl::StatusOr<std::string_view> ReadText() override {
    if (has_ended_) return "";
    const absl::StatusOr<const InputTask*> task = cutter_.PeekTask(task_index_++, stop_token_);
    cutter_status_ = task.status();
    FF_RETURN_IF_ERROR(cutter_status_);
    has_ended_ = (*task)->is_last;
    cut_indexes_.insert((*task)->first_record_index);
    FF_ASSIGN_OR_RETURN(text_, cutter_.ReadText(**task, input_index_));
    return text_;
  }

  const std::set<uint64_t>& GetCutIndexes() const { return cut_indexes_; }
  const absl::Status& GetCutterStatus() const { return cutter_status_; }

 private:
  TaskCutter& cutter_;
  size_t input_index_;
  std::stop_token stop_token_;
  size_t task_index_ = 0;
  bool has_ended_ = false;
  std::string text_;
  std::set<uint64_t> cut_indexes_;  // The first record of each task so far.
  absl::Status cutter_status_;
};

// Keeps the cost of the check independent of the input, which can hold whole chromosomes.
std::string ShortenRecord(const std::string& text) {
  std::string short_text;
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(text.data(), text.size() - 1), '\n')) {
    if (text.starts_with('>') && short_text.size() >= kMaxSequenceBytes) break;
    absl::StrAppend(&short_text, line.substr(0, kMaxSequenceBytes), "\n");
  }
  return short_text;
}

absl::StatusOr<bool> FindRecordInEachInput(std::span<RecordParser> parsers) {
  for (RecordParser& parser : parsers) {
    FF_ASSIGN_OR_RETURN(const bool has_record, parser.FindRecord());
    if (!has_record) return false;
  }
  return true;
}

absl::StatusOr<SampledRecords> ReadFirstRecords(std::span<RecordParser> parsers,
                                                size_t size_factor) {
  SampledRecords records;
  records.inputs.resize(parsers.size());
  MateTracker tracker;
  std::string previous_name;
  std::map<std::string, size_t> last_indexes_by_name;
  size_t byte_count = 0;
  size_t last_boundary_index = 0;
  while (true) {
    FF_ASSIGN_OR_RETURN(const bool has_record, FindRecordInEachInput(parsers));
    records.is_whole_input = !has_record;
    if (!has_record) return records;
    const size_t record_index = records.inputs[0].size();
    const uint64_t input_record_index = parsers[0].GetRecordIndex();
    const std::string_view name = parsers[0].GetTemplateName();
    if (tracker.AddRecord(input_record_index, std::exchange(previous_name, name) == name)) {
      const bool is_full = record_index >= size_factor * kMaxRecordCount ||
                           byte_count >= size_factor * kMaxSampleBytes;
      if (is_full && last_boundary_index > 0) return records;
      last_boundary_index = records.boundary_indexes.emplace_back(record_index);
    }
    size_t& last_index = last_indexes_by_name.emplace(name, record_index).first->second;
    records.has_repeated_names |= std::exchange(last_index, record_index) + 1 < record_index;
    for (size_t input_index = 0; input_index < parsers.size(); ++input_index) {
      const size_t name_end_index = 1 + parsers[input_index].GetTemplateName().size();
      std::string text;
      FF_RETURN_IF_ERROR(parsers[input_index].ReadRecord(&text));
      std::string short_text =
          record_index < last_boundary_index + kMaxMateCount ? ShortenRecord(text) : "";
      records.is_shortened |= short_text.size() < text.size();
      if (short_text.empty()) continue;
      records.inputs[input_index].push_back(
          {std::move(short_text), name_end_index, input_record_index});
      byte_count += records.inputs[input_index].back().text.size();
    }
  }
}

// Returns a boundary near the middle. A round number would hide that a program treats every tenth
// or every hundredth record differently.
size_t SelectCutIndex(std::span<const size_t> boundary_indexes) {
  constexpr size_t kProductOfSmallPeriods = size_t{3} * 4 * 5 * 7;
  size_t index = boundary_indexes.size() / 2;
  while (index > 0 && std::gcd(boundary_indexes[index], kProductOfSmallPeriods) > 2) --index;
  return boundary_indexes[index];
}

std::vector<InputTexts> CutRecords(const SampledRecords& records,
                                   const std::set<uint64_t>& cut_indexes) {
  std::vector<InputTexts> parts;
  for (size_t index = 0; index < records.inputs[0].size(); ++index) {
    if (parts.empty() || cut_indexes.contains(records.inputs[0][index].input_record_index))
      parts.emplace_back(records.inputs.size());
    for (size_t input_index = 0; input_index < records.inputs.size(); ++input_index) {
      parts.back()[input_index] += records.inputs[input_index][index].text;
    }
  }
  return parts;
}

}  // namespace

absl::StatusOr<std::optional<InputSample>> ReadInputSample(TaskCutter& cutter, size_t size_factor,
                                                           const std::stop_token& stop_token) {
  std::deque<PeekedTaskSource> sources;
  std::vector<RecordParser> parsers;
  for (size_t index = 0; index < cutter.GetInputCount(); ++index) {
    parsers.emplace_back("sample", sources.emplace_back(cutter, index, stop_token));
  }
  absl::StatusOr<SampledRecords> result = ReadFirstRecords(parsers, size_factor);
  // The cutter's error names the file and the record, and needs no context from a parser.
  for (const PeekedTaskSource& source : sources) FF_RETURN_IF_ERROR(source.GetCutterStatus());
  FF_ASSIGN_OR_RETURN(const SampledRecords records, std::move(result));
  if (records.boundary_indexes.empty()) return std::nullopt;
  const size_t cut_index = SelectCutIndex(records.boundary_indexes);
  const std::string_view name_suffix = records.has_repeated_names ? "" : kDuplicateNameSuffix;
  InputSample sample{.is_shortened = records.is_shortened,
                     .record_count = records.inputs[0].size(),
                     .is_whole_input = records.is_whole_input};
  for (const std::span<const SampledRecord> input : records.inputs) {
    std::string& first_part = sample.first_part.emplace_back();
    std::string& second_part = sample.second_part.emplace_back();
    std::string& duplicates = sample.duplicates.emplace_back();
    for (const SampledRecord& record : input.first(cut_index)) {
      first_part += record.text;
      duplicates += std::string(record.text).insert(record.name_end_index, name_suffix);
    }
    for (const SampledRecord& record : input.subspan(cut_index)) second_part += record.text;
  }
  std::set<uint64_t> cut_indexes = sources[0].GetCutIndexes();
  sample.job_parts = CutRecords(records, cut_indexes);
  cut_indexes.insert(records.inputs[0][cut_index].input_record_index);
  sample.tasks = CutRecords(records, cut_indexes);
  for (size_t byte_count = 0; byte_count < sample.first_part[0].size();) {
    byte_count += sample.tasks[sample.first_part_task_count++][0].size();
  }
  return sample;
}

}  // namespace flockfork
