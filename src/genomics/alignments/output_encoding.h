#pragma once

#include <functional>
#include <optional>

#include "genomics/alignments/encoding_request.h"
#include "genomics/alignments/flag_counts.h"
#include "genomics/alignments/output_merger.h"
#include "genomics/alignments/read_group.h"
#include "genomics/reads/task_cutter.h"

namespace flockfork {

// For CRAM and sorted SAM, which are converted from BAM: converts the parts that no task produces.
// The methods block.
class BamConverter {
 public:
  virtual ~BamConverter() = default;
  virtual bool WritesCram() const = 0;
  virtual absl::StatusOr<std::string> ConvertHeader(std::string_view bam) const = 0;
  virtual absl::StatusOr<std::string> ConvertRecords(std::string_view bam_records,
                                                     const proto::CramInput& input) const = 0;
};

// The command's part in an output that the clones' hosts encode. AddRequest can be concurrent with
// the methods after it.
class OutputEncoding {
 public:
  using Writer = std::function<absl::Status(std::string_view)>;

  // `read_groups` has no element, one, or one for each lane.
  OutputEncoding(OutputFormat format, std::vector<ReadGroup> read_groups,
                 std::optional<uint64_t> header_line_count);

  // Returns false if the output is the program's own bytes, which OutputMerger joins.
  bool IsEnabled() const {
    return IsCompressed() || IsSamRequest(request_) || request_.has_read_extraction() ||
           request_.keeps_input_tags();
  }
  void SetTagConflict(EncodingRequest::TagConflict rule) { request_.set_tag_conflict(rule); }
  // Returns whether each task must be within one lane.
  bool HasSeveralReadGroups() const { return request_.read_group_lines().size() > 1; }

  // Makes the tasks write sorted runs in place of their records.
  void EnableSort(bool has_index) {
    request_.set_sort_step(EncodingRequest::WRITE_RUNS);
    has_index_ = has_index;
  }
  bool HasIndex() const { return has_index_; }
  void EnableDuplicateMarking() { request_.set_marks_duplicates(true); }
  bool IsSorted() const { return request_.sort_step() != EncodingRequest::NO_SORT; }

  void EnableConversion(const BamConverter& converter) {
    converter_ = &converter;
    request_.set_precedes_conversion(true);
  }
  bool IsCram() const { return converter_ != nullptr && converter_->WritesCram(); }

  void EnableFlagCounts() { request_.set_counts_flags(true); }
  // Takes the outputs in their order, and starts over with each `output_index` of 0. Those of a
  // sort are its ranges.
  void AddFlagCounts(size_t output_index, const proto::TaskSummary& summary);
  // Call it after WriteTrailer.
  std::string FormatFlagCounts() const { return flag_counts_.FormatReport(); }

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

  // Call it before AddRequest, with what the program wrote before the fork. If IsEnabled, the tasks
  // need that text too.
  absl::Status SetParentOutput(std::string text);

  void AddRequest(InputTask& task) const;

  // Takes the tasks in their order, and starts over with each `task_index` of 0. Returns the bytes
  // that precede the task's output. The header is that of the first task with any text. Fails if a
  // later one disagrees with it.
  absl::StatusOr<std::string> AddTaskHeader(size_t task_index, const std::string& header,
                                            const proto::TaskSummary& summary);

  // Call it after the last task. Returns the encoded header if no task had any text.
  absl::StatusOr<std::string> FinishHeader();

  // Ends the output with `text`, which the program's wrapper script wrote after the last task.
  absl::Status WriteTrailer(const Writer& write, std::string_view text);
  // Returns the last bytes that WriteTrailer writes.
  std::string_view GetEndMarker() const;

 private:
  bool IsCompressed() const { return request_.format() != EncodingRequest::TEXT; }
  // Encodes `text` on this host, without read extraction. With --sort it must have no records.
  absl::StatusOr<std::string> EncodeText(EncodingRequest request, std::string_view text);
  // The result includes the records that precede the fork.
  absl::StatusOr<std::string> EncodeHeader(std::string_view task_header);
  // Returns the start of a converted output, and nothing for any other.
  absl::StatusOr<std::string> ConvertHeader() const;
  std::string GetSamHeader() const;
  absl::Status StartMerger();
  absl::StatusOr<std::string> EncodeWrapperOutput(std::string_view text);

  EncodingRequest request_;  // The fields that all tasks share, except parent_output.
  std::string parent_output_;
  std::vector<ReadGroup> read_groups_;
  std::string parent_header_;  // The complete SAM header lines that precede the fork.
  std::string parent_partial_line_;
  std::optional<std::string> output_header_;  // From parent_partial_line_ on.
  // Unless IsEnabled: joins the tasks' headers into merged_text_.
  std::optional<OutputMerger> merger_;
  std::string merged_text_;
  proto::AlignRequest align_request_;
  const BamConverter* converter_ = nullptr;
  bool has_index_ = false;
  FlagCounts flag_counts_;
};

}  // namespace flockfork
