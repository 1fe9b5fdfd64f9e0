// A program that a process of the command is about to execute.
#pragma once

#include <forward_list>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

struct ExecutedProgram {
  std::string path;  // Empty if the call is going to fail.
  bool lacks_shim = false;
  // Empty unless lacks_shim. Without ptrace(2), they are all that is known about its files.
  std::vector<std::string> unobserved_arguments;
};

// The result ends with a slash.
std::string GetShimDirectory();

// The other parameters are those of execve(2).
ExecutedProgram DescribeExecutedProgram(const char* file, bool searches_path,
                                        char* const* arguments, char* const* environment);

// Returns `argument` and those of its parts that may be paths.
std::set<std::string> SplitIntoPaths(const std::string& argument);

// Logs each file that unobserved_arguments name as read, and as possibly changed.
absl::Status LogArgumentFiles(const ExecutedProgram& program);

// The parameters of execve(2) for flockfork-trace, whose path is the first argument. Moving it
// keeps the pointers valid.
struct TracerCall {
  std::vector<char*> arguments;
  std::vector<char*> environment;
  std::forward_list<std::string> strings;
};

// Returns std::nullopt if `program` has to be executed directly.
std::optional<TracerCall> CreateTracerCall(const ExecutedProgram& program,
                                           const std::string& socket_path, char* const* arguments,
                                           char* const* environment);

}  // namespace flockfork
