#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/time.h"
#include "transport/peer_group.h"

namespace flockfork {

// Bounds the time that each host may cost the other members of a stream, whatever the cause. The
// account outlasts a membership, so a host that rejoins gets no new budget. See
// journal/page-liveness.md.
class DelayBudgets {
 public:
  // A negative `delay` is a credit.
  void ChargeDelay(Endpoint host, Duration delay) { charged_delays_[host] += delay; }

  // Refills every budget for `elapsed_time`.
  void RefillBudgets(Duration elapsed_time) {
    for (auto& [host, delay] : charged_delays_) {
      delay = std::min(delay, kMaxDelay) - elapsed_time / kElapsedTimePerRefill;
    }
    absl::erase_if(charged_delays_, [](const auto& entry) { return entry.second <= Duration{}; });
  }

  bool IsExhausted(Endpoint host) const {
    const auto entry = charged_delays_.find(host);
    return entry != charged_delays_.end() && entry->second > kMaxDelay;
  }

 private:
  static constexpr Duration kMaxDelay = 600ms;
  static constexpr int kElapsedTimePerRefill = 100;

  absl::flat_hash_map<Endpoint, Duration> charged_delays_;
};

}  // namespace flockfork
