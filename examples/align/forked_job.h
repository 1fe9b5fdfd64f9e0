// The part of the example that uses Flockfork: fork, align one slice per task, gather.
#pragma once

#include <flockfork.h>

#include <ostream>
#include <string>
#include <vector>

#include "base/status.h"
#include "slice_aligner.h"

namespace flockfork::align {

struct JobOutcome {
  std::string fork_id;
  double start_seconds = 0;  // The duration of ff_fork.
  std::vector<Slice> slices;
  std::vector<AlignmentTotals> slice_totals;  // In slice order.
};

// Aligns all reads of `aligner` on clones, and writes their SAM records to `sam_output` in read
// order. Prints progress to standard error. Returns in the parent only.
absl::StatusOr<JobOutcome> AlignOnClones(const SliceAligner& aligner,
                                         const ff_fork_options& options, std::ostream& sam_output);

}  // namespace flockfork::align
