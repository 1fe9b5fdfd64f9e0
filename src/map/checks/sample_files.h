#pragma once

#include "map/checks/split_check.h"
#include "proto/map.pb.h"

namespace flockfork {

// Merges the files of `outputs` as a job would, and returns them as one text. Omits those that
// differ from a plain run's by design.
absl::StatusOr<std::string> MergeSampleFiles(const proto::MergePlan& plan,
                                             std::span<const SampleOutput> outputs);

}  // namespace flockfork
