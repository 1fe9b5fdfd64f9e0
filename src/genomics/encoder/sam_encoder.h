#pragma once

#include <htslib/bgzf.h>
#include <htslib/sam.h>

#include <memory>
#include <string>
#include <string_view>

#include "genomics/alignments/encoding_request.h"
#include "genomics/encoder/record_statistics.h"
#include "genomics/encoder/reference_table.h"
#include "genomics/encoder/run_writer.h"
#include "genomics/encoder/tag_restorer.h"

namespace flockfork {

absl::Status WriteToBgzf(BGZF* output, std::string_view text);

// Sets the read groups in one task's SAM text, and writes it as text or as BAM.
class SamEncoder {
 public:
  // Unless `run_writer` is null, it gets the records, and `output` only the header. `tagged_reads`
  // is as for TagRestorer.
  SamEncoder(const EncodingRequest& request, BGZF* output, RunWriter* run_writer,
             std::string_view tagged_reads)
      : request_(request), output_(output), run_writer_(run_writer), tag_restorer_(tagged_reads) {}

  // Call it first, with what the program wrote before the fork. Only the first task writes that.
  // `text` must outlive this object.
  absl::Status AppendParentText(std::string_view text);
  // Takes the header and the records in pieces of any size.
  absl::Status AppendText(std::string_view text);
  absl::StatusOr<proto::EncodingSummary> FinishText();

 private:
  absl::Status EncodeLine();
  bool IsHeaderLine() const;
  void AddHeaderLine(size_t parent_bytes);
  absl::Status AddReadGroupLines();
  absl::Status FinishHeader();
  void SetReadGroupTag(size_t tags_offset);
  absl::Status ParseWholeHeader();
  absl::Status ParseHeader(const std::string& text);
  absl::Status CheckReferenceName(std::string_view name);
  // Returns the ID of the reference in `field` of line_, and puts `placeholder` there.
  int32_t ReplaceReferenceName(std::string_view field, const char* placeholder);
  // Writes the record only if the output is BAM.
  absl::Status ConvertRecord();
  void CompleteCramInput();

  const EncodingRequest& request_;
  BGZF* const output_;
  RunWriter* const run_writer_;
  TagRestorer tag_restorer_;
  std::string line_;                 // Without its line end.
  std::string_view skipped_header_;  // Of the parent's text. It precedes header_text_.
  std::string header_text_;
  ReferenceTable references_;  // Unless it is empty, header_ has only two placeholders.
  proto::EncodingSummary summary_;
  RecordStatistics statistics_;   // Without the records of runs.
  size_t parent_line_bytes_ = 0;  // The prefix of line_ that precedes the fork.
  bool is_in_parent_text_ = true;
  bool is_in_header_ = true;
  ReadGroupRule read_groups_;
  std::unique_ptr<sam_hdr_t, decltype(&sam_hdr_destroy)> header_{nullptr, sam_hdr_destroy};
  std::unique_ptr<bam1_t, decltype(&bam_destroy1)> record_{bam_init1(), bam_destroy1};
};

}  // namespace flockfork
