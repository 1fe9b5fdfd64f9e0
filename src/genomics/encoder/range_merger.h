#pragma once

#include <htslib/bgzf.h>

#include "genomics/alignments/sort_format.h"
#include "genomics/encoder/record_statistics.h"
#include "proto/map_task.pb.h"

namespace flockfork {

// Merges the slices of one range into BAM records.
class RangeMerger {
 public:
  // The file `input_fd` has a 64-bit count, that many RunSlice, and then their frames. The job file
  // of a corrupt frame is reported as lost.
  absl::Status MergeSlices(int input_fd, BGZF* output);

  // Call it once the BGZF writer of the file `output_fd` is closed.
  absl::StatusOr<proto::RangeSummary> SummarizeRange(int output_fd);

  const RecordStatistics& GetStatistics() const { return statistics_; }

 private:
  RecordStatistics statistics_;
  proto::RangeSummary summary_;
  std::vector<IndexEntry> index_entries_;  // Their offsets count uncompressed bytes.
};

}  // namespace flockfork
