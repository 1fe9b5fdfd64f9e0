#pragma once

#include <sys/types.h>

#include <span>
#include <string>

namespace flockfork {

// Returns the path at `address` in the traced thread `tid`.
std::string ReadTraceeString(pid_t tid, uint64_t address);

// Logs the file of the system call at which the thread `tid` has stopped. Returns false if that
// thread must be detached: it loads the shim, or executes a program that gains privileges. Reports
// an error to the command at `socket_path`, and then ends both processes.
bool InspectSystemCall(pid_t tid, const std::string& socket_path,
                       std::span<const int64_t> input_sizes);

}  // namespace flockfork
