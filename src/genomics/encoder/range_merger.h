#pragma once

#include <htslib/bgzf.h>
#include <htslib/kstring.h>

#include <memory>

#include "genomics/alignments/sort_format.h"
#include "genomics/encoder/record_statistics.h"
#include "proto/map_task.pb.h"

namespace flockfork {

// Merges the slices of one range into BAM records.
class RangeMerger {
 public:
  ~RangeMerger() { ks_free(&sam_line_); }

  // Makes MergeSlices write SAM text, with the reference names of this header.
  absl::Status SetSamHeader(const std::string& text);

  // The file `input_fd` has a 64-bit count, that many RunSlice, and then their frames. The job file
  // of a corrupt frame is reported as lost.
  absl::Status MergeSlices(int input_fd, BGZF* output);

  // Call it once the BGZF writer of the file `output_fd` is closed.
  absl::StatusOr<proto::RangeSummary> SummarizeRange(int output_fd);

  const RecordStatistics& GetStatistics() const { return statistics_; }

 private:
  absl::Status WriteRecord(const bam1_t& record, BGZF* output);
  absl::Status WriteSamLine(const bam1_t& record, BGZF* output);

  std::unique_ptr<sam_hdr_t, decltype(&sam_hdr_destroy)> sam_header_{nullptr, sam_hdr_destroy};
  kstring_t sam_line_ = KS_INITIALIZE;
  uint64_t output_bytes_ = 0;  // Of BAM, without compression.
  RecordStatistics statistics_;
  proto::RangeSummary summary_;
  std::vector<IndexEntry> index_entries_;  // Their offsets count uncompressed bytes.
};

}  // namespace flockfork
