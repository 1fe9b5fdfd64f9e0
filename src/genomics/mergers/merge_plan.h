// Selects the mergers for the files of STAR, kraken2, bowtie2 and hisat2, on the parent's host.
// journal/map-mergers.md has the design.
#pragma once

#include "base/status.h"
#include "genomics/profiles/process_description.h"
#include "proto/map.pb.h"

namespace flockfork {

// Returns the arguments with which `process` has to run instead, and records in `plan` how the
// merge makes up for the change. Applied to its own result, it changes no argument.
absl::StatusOr<std::vector<std::string>> RewriteArguments(const ProcessDescription& process,
                                                          proto::MergePlan& plan);

// Adds the files of the forked `process`.
absl::Status AddMergedFiles(const ProcessDescription& process, proto::MergePlan& plan);

// Returns the absolute paths of the files that `process` may write and that have a merger.
std::vector<std::string> ListMergedPaths(const ProcessDescription& process);

// Returns the refusal for an option of `process` whose file cannot be merged, or an empty string.
std::string DescribeUnmergeableOption(const ProcessDescription& process);

}  // namespace flockfork
