// What the command decides and reports about the processes of its program.
#pragma once

#include "map/parent/command_template.h"
#include "map/parent/merge_planner.h"

namespace flockfork {

// Returns the reply to kGetPolicy or, with `opens_input`, to kGetPolicyAtOpen. Only a process that
// gets an input can be refused or have its arguments replaced.
// It can create links to the inputs in `link_directory`.
absl::StatusOr<std::string> SelectEncodedPolicy(pid_t pid, bool opens_input,
                                                const ExpandedCommand& command,
                                                const ProfileOptions& options,
                                                MergePlanner& planner,
                                                const std::filesystem::path& link_directory);

// Describes `parent`, which is process `pid` at its fork point, except for its output.
absl::StatusOr<proto::ProgramDescription> DescribeProgram(pid_t pid,
                                                          const ProcessDescription& parent,
                                                          const ExpandedCommand& command,
                                                          const ProfileOptions& options,
                                                          MergePlanner& planner);

}  // namespace flockfork
