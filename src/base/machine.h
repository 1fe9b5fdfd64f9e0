// The resources of the machine that this process runs on.
#pragma once

#include <sched.h>
#include <unistd.h>

#include <cstdint>

namespace flockfork {

inline uint64_t GetPhysicalMemoryBytes() {
  return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
}

// Returns the size of the calling thread's CPU affinity mask.
inline uint32_t GetUsableCoreCount() {
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof cpus, &cpus) != 0) return sysconf(_SC_NPROCESSORS_ONLN);
  return CPU_COUNT(&cpus);
}

}  // namespace flockfork
