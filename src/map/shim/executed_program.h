#pragma once

#include <forward_list>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "protocol/map/shim_config.h"

namespace flockfork {

// The parameters of execve(2) with which flockfork-trace runs a program.
struct TracerCall {
  std::forward_list<std::string> strings;
  std::vector<char*> arguments;
  std::vector<char*> environment;
};

// Logs the process's own program and libraries under the names by which they were opened, which
// can have symbolic links.
absl::Status LogLoadedModules(bool is_at_start);

// Adds the program that a process is about to execute to the log of its resident parent or task.
// Returns a replacement for the call if the program would not log its files. The parameters are
// those of execve(2), or with `searches_path` of execvpe(3).
absl::StatusOr<std::optional<TracerCall>> LogExecutedProgram(const char* file, bool searches_path,
                                                             char* const* arguments,
                                                             char* const* environment,
                                                             const ShimConfig& config);

}  // namespace flockfork
