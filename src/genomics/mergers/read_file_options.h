#pragma once

#include "genomics/mergers/merge_plan.h"

namespace flockfork {

// Moves --no-unal, and --un, --al, --un-conc and --al-conc with their -gz forms, from the arguments
// of the `wrapper` script of bowtie2 or hisat2 into `plan`. Returns the other arguments, with
// --passthrough if there was such an option.
absl::StatusOr<std::vector<std::string>> TakeReadFileOptions(const ProcessDescription& wrapper,
                                                             proto::MergePlan& plan);

}  // namespace flockfork
