#pragma once

#include <sys/types.h>

#include <filesystem>
#include <system_error>
#include <vector>

#include "system/procfs.h"

namespace flockfork {

// Returns the IDs in /proc for which `predicate(pid)` is true, in ascending order.
template <typename Predicate>
std::vector<pid_t> FindProcesses(Predicate predicate) {
  std::vector<pid_t> pids;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    const auto pid = static_cast<pid_t>(ParseNumber(entry.path().filename().native()));
    if (pid != 0 && predicate(pid)) pids.push_back(pid);
  }
  return pids;
}

}  // namespace flockfork
