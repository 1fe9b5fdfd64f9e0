// Lets every process that a clone starts find that clone.
//
// The clone's process ID is kept in RLIMIT_LOCKS, which Linux stores and no longer enforces. Unlike
// an environment variable or a descriptor, a limit survives every way of starting a program.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <optional>

namespace flockfork {

inline constexpr rlim_t kCloneMarkerTag = rlim_t{0x466c6f6b} << 32;
inline constexpr rlim_t kCloneMarkerPidMask = 0xffffffff;

// Has no effect if the hard limit is lower than the marker.
inline void MarkProcessAsClone() {
  rlimit limit{};
  getrlimit(RLIMIT_LOCKS, &limit);
  limit.rlim_cur = kCloneMarkerTag | getpid();
  setrlimit(RLIMIT_LOCKS, &limit);
}

// Returns the process ID of the clone that is the calling process or its ancestor.
inline std::optional<pid_t> FindClonePid() {
  rlimit limit{};
  getrlimit(RLIMIT_LOCKS, &limit);
  if ((limit.rlim_cur & ~kCloneMarkerPidMask) != kCloneMarkerTag) return std::nullopt;
  return static_cast<pid_t>(limit.rlim_cur & kCloneMarkerPidMask);
}

}  // namespace flockfork
