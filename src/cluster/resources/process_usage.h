// CPU time and memory from procfs, which needs no cgroup.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

namespace flockfork {

struct ProcessUsage {
  uint64_t cpu_us = 0;  // User and system time, with that of children that have been waited for.
  uint64_t private_bytes = 0;  // Anonymous memory, resident or swapped, and page tables.

  ProcessUsage& operator+=(const ProcessUsage& other) {
    cpu_us += other.cpu_us;
    private_bytes += other.private_bytes;
    return *this;
  }
};

// Returns the sum for `root_pid` and its descendants. A process that exits meanwhile can be missed,
// and a page counts once for each process that shares it after fork(2).
ProcessUsage MeasureProcessTree(pid_t root_pid);

// Returns `root_pid` and its descendants, each parent before its children.
std::vector<pid_t> ListProcessTree(pid_t root_pid);

}  // namespace flockfork
