#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>

#include "base/unique_fd.h"
#include "genomics/alignments/encoding_request.h"
#include "genomics/alignments/read_group.h"
#include "genomics/reads/task_cutter.h"

namespace flockfork {

// Returns the format that the extension of `path` selects.
OutputFormat SelectOutputFormat(const std::filesystem::path& path);

// The command's part in an output that the clones' hosts encode. AddRequest and
// MakeSortRequest can be concurrent with the methods that write.
class OutputEncoding {
 public:
  using Writer = std::function<absl::Status(std::string_view)>;

  // `read_groups` has no element, one, or one for each lane.
  OutputEncoding(OutputFormat format, std::vector<ReadGroup> read_groups,
                 std::optional<uint64_t> header_line_count);

  // Returns false if the output is the program's own bytes, which OutputMerger joins.
  bool IsEnabled() const {
    return IsCompressed() || !read_groups_.empty() || request_.has_read_extraction() ||
           request_.keeps_input_tags();
  }
  // Returns whether each task must be within one lane.
  bool HasSeveralReadGroups() const { return request_.read_group_lines().size() > 1; }

  // Makes the tasks write sorted runs in place of their records.
  void EnableSort() { request_.set_sort_step(EncodingRequest::WRITE_RUNS); }
  // Applies to all later requests.
  void ExcludeWorkers(const std::set<uint64_t>& file_ids) {
    request_.mutable_excluded_file_ids()->Add(file_ids.begin(), file_ids.end());
  }
  // Returns the request for a step that runs without the program.
  EncodingRequest MakeSortRequest(SortStep step) const;

  void SetReadExtraction(proto::ReadExtraction extraction) {
    if (extraction.files().empty() && !extraction.omits_unaligned_records()) return;
    *request_.mutable_read_extraction() = std::move(extraction);
  }

  // Makes SAM output keep the tags of BAM lanes, and their `read_group_lines`. A task that has tags
  // fails if it writes other text, or with `collects_files`, no text.
  void EnableBamInput(const std::vector<std::string>& read_group_lines, bool collects_files) {
    request_.set_keeps_input_tags(true);
    request_.set_collects_files(collects_files);
    for (const std::string& line : read_group_lines) request_.add_input_read_group_lines(line);
  }

  // Call it before AddRequest, with what the program wrote before the fork.
  void SetParentOutput(std::string_view text);

  // Has no effect unless IsEnabled.
  void AddRequest(InputTask& task) const;

  // Takes the encoded outputs of the tasks in their order. The header is that of the first task
  // with any output. Fails if a later one disagrees with it.
  absl::Status WriteTaskOutput(const Writer& write, std::string_view output);

  // Call it after the last task. Writes the header if no task had any output.
  absl::Status FinishHeader(const Writer& write);

  // Writes encoded `blocks` without their end marker.
  absl::Status WriteBlocks(const Writer& write, std::string_view blocks) const;

  // Ends the output with `text`, which the program's wrapper script wrote after the last task.
  absl::Status WriteTrailer(const Writer& write, std::string_view text);

 private:
  bool IsCompressed() const { return request_.format() != EncodingRequest::TEXT; }
  // Encodes `text` on this host, without read extraction. With --sort it must have no records.
  absl::StatusOr<std::string> EncodeText(EncodingRequest request, std::string_view text) const;
  absl::StatusOr<std::string> EncodeWrapperOutput(std::string_view text) const;

  EncodingRequest request_;  // The fields that all tasks share, except parent_output.
  std::string parent_output_;
  SharedBytes parent_output_part_;  // The same, as a part of a payload.
  std::vector<ReadGroup> read_groups_;
  std::string parent_header_;  // The complete SAM header lines that precede the fork.
  std::string parent_partial_line_;
  std::optional<std::string> output_header_;  // From parent_partial_line_ on.
  // Those of the first task, for as long as no task has had any output.
  std::optional<std::string> withheld_blocks_;
};

// Runs the encoder on this host for `request`, and returns its output for `text`.
absl::StatusOr<std::string> RunEncoder(const EncodingRequest& request, std::string_view text);
absl::StatusOr<std::string> RunEncoder(const EncodingRequest& request, UniqueFd input);

}  // namespace flockfork
