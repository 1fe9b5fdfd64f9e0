#pragma once

#include "map/mergers/merge_plan.h"

namespace flockfork {

// Adds STAR's mergers to `plan`, and disables the junction filters in plan.command.
absl::Status AddStarMergers(MergePlan& plan);

}  // namespace flockfork
