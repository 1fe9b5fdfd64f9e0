#pragma once

#include <stop_token>
#include <thread>

#include "base/status.h"
#include "base/time.h"

namespace flockfork {

// Repeats `call`, which returns a StatusOr of JobFileClient, while this host's daemon is down.
template <typename Call>
auto RetryWhileDaemonIsDown(Duration timeout, const std::stop_token& stop_token, const Call& call) {
  constexpr Duration kInterval = 50ms;
  for (const TimePoint deadline = Clock::now() + timeout;; std::this_thread::sleep_for(kInterval)) {
    auto result = call();
    if (!absl::IsUnavailable(result.status()) || stop_token.stop_requested() ||
        Clock::now() >= deadline) {
      return result;
    }
  }
}

}  // namespace flockfork
