// A program that a process of the command is about to execute.
#pragma once

#include "base/status.h"

namespace flockfork {

// Adds the program to a resident parent's log. If it will not load the shim, each file that its
// arguments name is logged as read, and as possibly changed. `searches_path` selects execvpe(3)
// over execve(2).
absl::Status LogExecutedProgram(const char* file, bool searches_path, char* const* arguments,
                                char* const* environment, const std::string& input_path);

}  // namespace flockfork
