#pragma once

#include "genomics/alignments/encoder_process.h"

namespace flockfork {

// The index of a sorted BAM file. flockfork-encode builds it while the ranges arrive.
class BamIndex {
 public:
  // `header` is the BGZF blocks with which the BAM file starts. Discards earlier ranges.
  absl::Status StartIndex(std::string_view header);
  // Takes the RangeSummary::index_entries for the next `range_bytes` of the BAM file.
  absl::Status AddRange(std::string_view index_entries, uint64_t range_bytes);
  // Returns the content of a BAI or a CSI file.
  absl::StatusOr<std::string> FinishIndex();

 private:
  absl::Status WriteToEncoder(std::string_view bytes);

  uint64_t bam_bytes_ = 0;
  UniqueFd encoder_input_;
  UniqueFd encoder_output_;
  EncoderProcess encoder_;
};

}  // namespace flockfork
