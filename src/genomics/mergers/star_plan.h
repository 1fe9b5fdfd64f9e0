#pragma once

#include "genomics/mergers/merge_plan.h"

namespace flockfork {

// Returns the values of `name` in the arguments of `star`, or else in its --parametersFiles.
std::vector<std::string> GetStarOptionValues(const ProcessDescription& star,
                                             const std::string& name);

// Returns arguments with which every junction passes, and moves the filters into `plan`.
absl::StatusOr<std::vector<std::string>> DisableJunctionFilters(const ProcessDescription& star,
                                                                proto::MergePlan& plan);

std::vector<std::string> ReadStarChromosomeNames(const ProcessDescription& star);

}  // namespace flockfork
