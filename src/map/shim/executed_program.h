// A program that a process of the command is about to execute.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

struct ExecutedProgram {
  std::string path;  // Empty if the call is going to fail.
  // Empty if the program loads the shim. Otherwise they are all that is known about its files.
  std::vector<std::string> unobserved_arguments;
};

// The other parameters are those of execve(2).
ExecutedProgram DescribeExecutedProgram(const char* file, bool searches_path,
                                        char* const* arguments, char* const* environment);

// Logs each file that unobserved_arguments name as read, and as possibly changed.
absl::Status LogArgumentFiles(const ExecutedProgram& program);

}  // namespace flockfork
