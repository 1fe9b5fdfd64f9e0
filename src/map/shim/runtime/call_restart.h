// In a task, a call on a path can wait for the daemon's file guard. A signal handler without
// SA_RESTART ends that wait with EINTR, which the call never returns in a plain run.
#pragma once

#include <sys/stat.h>

#include <cerrno>
#include <type_traits>

#include "map/shim/runtime/clone_marker.h"

namespace flockfork {

// `call` returns a null pointer or a negative number after a failure. Async-signal-safe.
template <typename Call, typename Predicate = std::true_type>
auto CallWithRestart(Call call, Predicate may_restart = {}) {
  const int saved_errno = errno;
  while (true) {
    const auto result = call();
    bool has_failed = false;
    if constexpr (std::is_pointer_v<decltype(result)>) {
      has_failed = result == nullptr;
    } else {
      has_failed = result < 0;
    }
    if (!has_failed || errno != EINTR) return result;
    const bool restarts = FindClonePid().has_value() && may_restart();
    errno = restarts ? saved_errno : EINTR;
    if (!restarts) return result;
  }
}

// A signal also interrupts the open of a FIFO in a plain run.
template <typename Call>
auto OpenWithRestart(int directory_fd, const char* path, Call call) {
  return CallWithRestart(call, [=] {
    struct stat status {};
    return fstatat(directory_fd, path, &status, /*flags=*/0) != 0 || !S_ISFIFO(status.st_mode);
  });
}

}  // namespace flockfork
