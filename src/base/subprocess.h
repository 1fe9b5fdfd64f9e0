// Runs other programs. Never uses a shell, so arguments need no quoting.
#pragma once

#include <sys/types.h>

#include <array>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// Searches for `name` beside this executable, in PATH, and in the sbin directories that the PATH
// of an ordinary user omits.
absl::StatusOr<std::filesystem::path> FindProgram(const std::string& name);

// Runs `arguments` with `input` as standard input, and returns the standard output. A non-zero
// exit status gives an error that contains the standard error output. Thread-safe.
absl::StatusOr<std::string> RunProgram(const std::vector<std::string>& arguments,
                                       std::string_view input = {});

// The two halves of RunProgram.
struct StartedProgram {
  pid_t pid = 0;
  std::string command;
  std::array<UniqueFd, 3> streams;
};
absl::StatusOr<StartedProgram> StartProgram(const std::vector<std::string>& arguments,
                                            std::string_view input);
absl::StatusOr<std::string> WaitForProgram(const StartedProgram& program);

// Replaces this process with `arguments`, searching PATH. Returns only an error.
absl::Status ExecuteProgram(const std::vector<std::string>& arguments);

// Returns the status with which a command exits after `error`. As in a shell, that is 127 if
// ExecuteProgram did not find the program, 126 if it could not execute it, and otherwise 1.
int GetExitStatus(const absl::Status& error);

// Returns a text such as "exited with status 2" for a wait(2) status.
std::string DescribeWaitStatus(int wait_status);

}  // namespace flockfork
