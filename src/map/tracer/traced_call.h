#pragma once

#include <sys/types.h>

#include <string>

namespace flockfork {

// Logs the file of the system call at which the thread `tid` has stopped. Returns false if that
// thread must be detached: it loads the shim, or executes a program that gains privileges. Reports
// an error to the command at `socket_path`, and then ends both processes.
bool InspectSystemCall(pid_t tid, const std::string& socket_path);

}  // namespace flockfork
