#include "genomics/profiles/named_files.h"

#include <absl/strings/str_join.h>

#include "genomics/lanes/lane_file.h"
#include "genomics/profiles/argument_pattern.h"
#include "genomics/reads/lane_decoder.h"

namespace flockfork {
namespace {

SequenceFormat DetectFormatOfLines(LineScanner& lines) {
  bool has_fastq_header = false;
  for (; const std::optional<std::string_view> line = lines.PeekLine(); lines.ConsumeLine()) {
    if (line->find('\0') != std::string_view::npos) break;
    if (line->find_first_not_of(" \t") == std::string_view::npos) continue;
    if (!has_fastq_header && line->starts_with('>')) return SequenceFormat::kFasta;
    if (has_fastq_header && line->starts_with('+')) return SequenceFormat::kFastq;
    // A SAM header also starts with '@', but its next line has a tab.
    if (has_fastq_header ? line->find('\t') != std::string_view::npos : !line->starts_with('@')) {
      break;
    }
    has_fastq_header = true;
  }
  return SequenceFormat::kNone;
}

}  // namespace

SequenceFormat DetectSequenceFormat(const std::filesystem::path& path) {
  // Opening a FIFO would release its writer.
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) return SequenceFormat::kNone;
  if (MatchesGlob("*.f?(ast)q.lz4", path)) return SequenceFormat::kFastq;
  if (MatchesGlob("*.f?(ast)a.lz4", path)) return SequenceFormat::kFasta;
  const absl::StatusOr<std::unique_ptr<LaneFile>> file =
      OpenRegularLane(path, /*detects_mapped_writes=*/false);
  if (!file.ok()) return SequenceFormat::kNone;
  LaneDecoder decoder(**file);
  LineScanner lines(decoder, /*offset=*/0);
  return DetectFormatOfLines(lines);
}

std::string DescribeNamedReads(const std::string& path) {
  return absl::StrFormat(
      "the command also names the reads %s, which every clone would read from the start; for mate "
      "files, give --input twice and write {1} and {2}, and concatenate lanes into one --input",
      path);
}

std::string DescribeNamedFiles(const ProcessDescription& process) {
  std::vector<std::string> paths;
  bool follows_input = false;
  for (const std::string& item : SplitArgumentLists(process.arguments)) {
    follows_input |= ContainsInput(item);
    const std::filesystem::path path = process.LocateFile(item);
    const SequenceFormat format = DetectSequenceFormat(path);
    if (format == SequenceFormat::kFastq || (format == SequenceFormat::kFasta && follows_input)) {
      return DescribeNamedReads(item);
    }
    if (std::error_code error; std::filesystem::is_regular_file(path, error)) paths.push_back(item);
  }
  if (paths.empty()) return "";
  return absl::StrFormat(
      "one possible cause is a file that lists the reads by position, since these are not cut: %s",
      absl::StrJoin(paths, ", "));
}

}  // namespace flockfork
