#pragma once

#include <absl/synchronization/mutex.h>

#include <optional>

#include "genomics/alignments/encoder_process.h"
#include "genomics/alignments/sort_format.h"
#include "output/output_file.h"

namespace flockfork {

// The index of a sorted BAM file. flockfork-encode builds it while the ranges arrive.
class IndexFile {
 public:
  explicit IndexFile(std::string bam_path) : bam_path_(std::move(bam_path)) {}

  // `header` is the BGZF blocks with which the BAM file starts. Discards earlier ranges.
  absl::Status StartIndex(const EncodingRequest& encoding_request, std::string_view header);
  // Takes the entries for the next `range_bytes` of the BAM file.
  absl::Status AddRange(const proto::RangeSummary& summary, uint64_t range_bytes);
  // Writes the index under a temporary name.
  absl::Status FinishIndex();
  // Call it after the commit of the BAM file, which deletes earlier indexes.
  absl::Status CommitIndex();
  // Can be called from any thread.
  void DiscardIndex();

 private:
  absl::Status WriteToEncoder(std::string_view bytes);

  const std::string bam_path_;
  uint64_t bam_bytes_ = 0;
  bool is_csi_ = false;
  UniqueFd encoder_input_;
  UniqueFd encoder_output_;
  EncoderProcess encoder_;
  absl::Mutex mutex_;
  std::optional<OutputFile> file_ ABSL_GUARDED_BY(mutex_);
  bool is_discarded_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
