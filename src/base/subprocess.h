// Runs other programs. Never uses a shell, so arguments need no quoting.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace flockfork {

// Searches for `name` beside this executable, in PATH, and in the sbin directories that the PATH
// of an ordinary user omits.
absl::StatusOr<std::filesystem::path> FindProgram(const std::string& name);

// Runs `arguments` with `input` as standard input, and returns the standard output. A non-zero
// exit status gives an error that contains the standard error output. Thread-safe.
absl::StatusOr<std::string> RunProgram(const std::vector<std::string>& arguments,
                                       std::string_view input = {});

// Replaces this process with `arguments`, searching PATH. Returns only an error.
absl::Status ExecuteProgram(const std::vector<std::string>& arguments);

}  // namespace flockfork
