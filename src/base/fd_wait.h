#pragma once

#include <poll.h>

#include <algorithm>

#include "base/time.h"

namespace flockfork {

// Waits until `fd` has one of the poll(2) `events`, an error or a hang-up. Returns false at
// `deadline`. A signal neither ends nor extends the wait.
inline bool WaitForFdEvents(int fd, int16_t events, TimePoint deadline) {
  while (true) {
    const Duration remaining = std::clamp<Duration>(deadline - Clock::now(), 0s, 1h);
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(remaining);
    pollfd entry{.fd = fd, .events = events};
    const int ready_count = poll(&entry, 1, static_cast<int>(timeout.count()));
    if (ready_count > 0) return true;
    if ((ready_count == 0 || errno != EINTR) && Clock::now() >= deadline) return false;
  }
}

}  // namespace flockfork
