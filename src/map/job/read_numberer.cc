#include "map/job/read_numberer.h"

#include <absl/strings/str_split.h>

#include <iostream>

#include "map/checks/input_sample.h"
#include "map/job/sample_tasks.h"
#include "proto/map_task.pb.h"

namespace flockfork {
namespace {

struct SampleSize {
  uint64_t read_count = 0;
  uint64_t base_count = 0;
};

// `texts` are normalized FASTQ or FASTA.
SampleSize MeasureSample(const std::vector<std::string>& texts) {
  SampleSize size;
  for (const std::string& text : texts) {
    const bool is_fasta = text.starts_with('>');
    for (size_t index = 0; const absl::string_view line : absl::StrSplit(text, '\n')) {
      const bool is_header = !line.empty() && (is_fasta ? line[0] == '>' : index % 4 == 0);
      size.read_count += is_header ? 1 : 0;
      size.base_count += (is_fasta ? !is_header : index % 4 == 1) ? line.size() : 0;
      ++index;
    }
  }
  return size;
}

std::string_view SkipSamHeader(std::string_view text) {
  while (text.starts_with('@')) text.remove_prefix(std::min(text.find('\n'), text.size() - 1) + 1);
  return text;
}

}  // namespace

absl::StatusOr<std::optional<ReadNumberer>> ReadNumberer::Create(const CutOptions& options,
                                                                 TaskCutter& cutter,
                                                                 JobQueue& queue,
                                                                 bool is_required) {
  if (options.batch_base_count == 0) return std::nullopt;
  FF_ASSIGN_OR_RETURN(const InputTask* first_task, cutter.PeekTask(/*skipped_count=*/0, {}));
  if (first_task->is_last) return std::nullopt;
  FF_ASSIGN_OR_RETURN(const auto sample, ReadInputSample(cutter, /*size_factor=*/1, {}));
  const ReadNumberer numberer(options, cutter.GetInputCount());
  const absl::Status status = sample.has_value()
                                  ? numberer.CheckSample(sample->first_part, queue)
                                  : absl::AbortedError("the input is too short for a sample");
  if (status.ok()) return numberer;
  if (!absl::IsAborted(status)) return status;
  if (sample.has_value()) {
    // The numbering is not the cause of a failure that also occurs without it.
    std::vector<TaskPayload> payloads = {EncodeTextPayload(sample->first_part)};
    FF_RETURN_IF_ERROR(AddContext(RunSampleTasks(queue, std::move(payloads)).status(),
                                  "the program failed on the first reads of the input"));
  }
  const std::string message = absl::StrCat(
      "each task numbers its reads from 0, so a read with equally good positions can get another "
      "one than in a plain run: ",
      status.message());
  if (is_required) {
    return absl::FailedPreconditionError(message + "\n--allow-split-dependence accepts that.");
  }
  std::cerr << absl::StrCat("flockfork: ", message, "\n");
  return std::nullopt;
}

void ReadNumberer::NumberReads(InputTask& task) const {
  const uint64_t first_record_index = restarts_at_lanes_ && !task.lane_ranges.empty()
                                          ? task.lane_ranges[0].first_record_index
                                          : task.first_record_index;
  AddNumbering(first_record_index * input_count_, task.record_count * input_count_,
               batch_base_count_, task.payload);
}

void ReadNumberer::AddNumbering(uint64_t first_read_ordinal, uint64_t read_count,
                                uint64_t new_batch_base_count, TaskPayload& payload) const {
  proto::TaskInput part;
  proto::TaskInput::ReadNumbering& numbering = *part.mutable_read_numbering();
  numbering.set_first_read_ordinal(first_read_ordinal);
  numbering.set_read_count(read_count);
  numbering.set_batch_base_count(batch_base_count_);
  numbering.set_new_batch_base_count(new_batch_base_count);
  payload.AppendPart(ShareString(part.SerializeAsString()));
}

// One run aligns the sample in two batches. Another, which starts at the number of the second
// batch, must give the records of that.
absl::Status ReadNumberer::CheckSample(std::vector<std::string> texts, JobQueue& queue) const {
  for (std::string& text : texts) text += text;  // A batch has an even number of reads.
  const SampleSize size = MeasureSample(texts);
  std::vector<TaskPayload> payloads = {EncodeTextPayload(texts)};
  AddNumbering(size.read_count, size.read_count, size.base_count, payloads.back());
  for (std::string& text : texts) text += text;
  payloads.push_back(EncodeTextPayload(texts));
  AddNumbering(/*first_read_ordinal=*/0, 2 * size.read_count, size.base_count, payloads.back());

  FF_ASSIGN_OR_RETURN(const auto outputs, RunSampleTasks(queue, std::move(payloads)));
  if (outputs[1].text.ends_with(SkipSamHeader(outputs[0].text))) return absl::OkStatus();
  return absl::AbortedError("a sample had other records when its task started at a later number");
}

}  // namespace flockfork
