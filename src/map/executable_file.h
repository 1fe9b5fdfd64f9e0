#pragma once

#include <string>
#include <vector>

namespace flockfork {

// Returns the paths that execvp(3) or, unless `searches_path`, execv(3) tries.
std::vector<std::string> ListExecutableCandidates(const char* file, bool searches_path);

// Returns the first of them that is executable, or an empty string.
std::string FindExecutable(const char* file, bool searches_path);

// Returns whether the program `path`, or its interpreter, is statically linked, or is written in
// Go, which makes its system calls without libc.
bool BypassesShim(const std::string& path);

bool IsGoProgram(const std::string& path);

}  // namespace flockfork
