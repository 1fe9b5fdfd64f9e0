// What the command asks the program flockfork-encode to do with the output of one task.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "genomics/alignments/read_extraction.h"
#include "genomics/reads/task_payload.h"

namespace flockfork {

// The encoder reads the serialized request from this descriptor.
inline constexpr int kEncodingRequestFd = 3;
// It writes the files of read_extraction to this one, in the form of map/task_output.h.
inline constexpr int kExtractedFilesFd = 4;
// With SortStep::kWriteRuns, it appends the runs to this one.
inline constexpr int kRunFileFd = 5;

enum class OutputFormat { kText, kBgzf, kBam };

// The encoder's part in --sort. map/sort/sort_format.h has the formats.
enum class SortStep { kNone, kWriteRuns, kMerge, kIndex };

// The records of a BAM file that become FASTQ. kOneKind is kAll for a file with only first or only
// second mates.
enum class MateSelection { kNone, kAll, kOneKind, kFirst, kSecond };

struct EncodingRequest {
  // Returns whether the text is parsed as SAM.
  bool IsSam() const { return format == OutputFormat::kBam || !read_group_lines.empty(); }

  OutputFormat format = OutputFormat::kText;
  SortStep sort_step = SortStep::kNone;
  std::set<uint64_t> excluded_file_ids;  // The run files of the workers that must leave the sort.
  MateSelection fastq_mates = MateSelection::kNone;  // Otherwise the input is BAM, not a task's.
  std::vector<std::string> read_group_lines;         // For the header.
  int64_t header_line_count = -1;  // As for OutputMerger. Negative for its default.
  bool is_first_task = false;      // Only the first task's output has a header.
  std::string read_group_id;       // Of the task's records.
  ReadExtraction read_extraction;
  // What the program wrote before the fork, in the form of map/task_output.h.
  SharedBytes parent_output;
};

// Follows the encoded output of a task, as a trailer of map/sort/sort_format.h.
struct TaskSummary {
  std::vector<char> header;  // The text that the task itself has added to the header.
  bool has_output = false;   // The task has written anything.

  void VisitFields(auto visit) { visit(header), visit(has_output); }
};

void PrependEncodingRequest(const EncodingRequest& request, TaskPayload& payload);

// Removes the serialized request from the start of `payload` and returns it. The result is empty if
// there is none.
std::string_view TakeEncodingRequest(std::string_view& payload);

// The result refers to `bytes`.
absl::StatusOr<EncodingRequest> ParseEncodingRequest(std::string_view bytes);

}  // namespace flockfork
