#include "map/job/repeated_name_check.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

namespace flockfork {
namespace {

struct RecordParts {
  absl::string_view name;
  absl::string_view description;
  std::vector<absl::string_view> sequence_lines;
};

std::vector<RecordParts> SplitRecords(absl::string_view text) {
  const bool is_fastq = absl::StartsWith(text, "@");
  std::vector<RecordParts> records;
  size_t line_index = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const size_t fastq_line_index = line_index++ % 4;
    if (line.empty()) continue;
    if (is_fastq ? fastq_line_index == 0 : line[0] == '>') {
      const std::pair<absl::string_view, absl::string_view> fields =
          absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
      records.push_back({fields.first.substr(1), fields.second});
    } else if (!records.empty() && (!is_fastq || fastq_line_index == 1)) {
      records.back().sequence_lines.push_back(line);
    }
  }
  return records;
}

uint64_t HashRecord(const RecordParts& record, RecordKey key) {
  std::string text = absl::StrCat(record.name, " ", key.has_description ? record.description : "");
  if (key.has_sequence) absl::StrAppend(&text, " ", absl::StrJoin(record.sequence_lines, ""));
  return std::hash<std::string>()(text);
}

}  // namespace

std::string AlterRecords(std::string text, RecordKey key) {
  const auto alter_byte = [&text](const char& byte, char value, char other_value) {
    text[&byte - text.data()] = absl::ascii_toupper(byte) == value ? other_value : value;
  };
  for (const RecordParts& record : SplitRecords(text)) {
    if (key.has_description && !record.description.empty())
      alter_byte(record.description.front(), '2', '1');
    // A program that compares only a prefix of the sequence must not see a difference.
    if (key.has_sequence && !record.sequence_lines.empty())
      alter_byte(record.sequence_lines.back().back(), 'A', 'C');
  }
  return text;
}

absl::Status RepeatedNameCheck::AddTask(const InputTask& task) {
  FF_ASSIGN_OR_RETURN(const auto texts, DecodeTaskPayload(task.payload.JoinParts()));
  std::vector<uint64_t> new_hashes;
  for (const RecordParts& record : SplitRecords(texts[0])) {
    const uint64_t hash = HashRecord(record, key_);
    if (hashes_.contains(hash)) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the program's output depends on where the input is cut: it relates reads of one name to "
          "each other, and %s repeat the name \"%s\" of an earlier task\nDeduplicate before or "
          "after flockfork map. --allow-split-dependence runs the command without this check.",
          DescribeRecords(task.lane_ranges), absl::CHexEscape(record.name)));
    }
    if (hash <= max_hash_) new_hashes.push_back(hash);
  }
  hashes_.insert(new_hashes.begin(), new_hashes.end());
  while (hashes_.size() > max_name_count_) {
    max_hash_ /= 2;
    absl::erase_if(hashes_, [this](uint64_t hash) { return hash > max_hash_; });
  }
  return absl::OkStatus();
}

}  // namespace flockfork
