#pragma once

#include <htslib/bgzf.h>

#include "genomics/alignments/sort_format.h"
#include "proto/map_task.pb.h"

namespace flockfork {

// Merges the slices of one range into BAM records.
class RangeMerger {
 public:
  // The file `input_fd` is a sequence of SliceHeader, each followed by its frames. The run file of
  // a corrupt frame is reported as lost.
  absl::Status MergeSlices(int input_fd, BGZF* output);

  // Appends the RangeSummary to the file `output_fd`, once its BGZF writer is closed.
  absl::Status WriteSummary(int output_fd);

 private:
  proto::RangeSummary summary_;
  std::vector<IndexEntry> index_entries_;  // Their offsets count uncompressed bytes.
};

}  // namespace flockfork
