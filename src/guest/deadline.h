#pragma once

#include <algorithm>
#include <climits>
#include <cstdint>
#include <ctime>

namespace flockfork::guest {

// A point on the monotonic clock, or never. std::chrono::steady_clock would need libstdc++.
class Deadline {
 public:
  Deadline() = default;
  // A negative `timeout_ms` means never.
  explicit Deadline(int64_t timeout_ms)
      : expiry_ms_(timeout_ms < 0 ? kNever : GetMonotonicMilliseconds() + timeout_ms) {}

  Deadline Extend(int64_t extra_ms) const {
    Deadline extended = *this;
    if (expiry_ms_ != kNever) extended.expiry_ms_ += extra_ms;
    return extended;
  }

  // In the convention of poll(2): -1 means never.
  int GetRemainingMilliseconds() const {
    if (expiry_ms_ == kNever) return -1;
    return static_cast<int>(
        std::clamp<int64_t>(expiry_ms_ - GetMonotonicMilliseconds(), 0, INT_MAX));
  }

  timespec ToTimespec() const { return {expiry_ms_ / 1000, expiry_ms_ % 1000 * 1'000'000}; }

  bool HasExpired() const { return GetRemainingMilliseconds() == 0; }

 private:
  static constexpr int64_t kNever = INT64_MAX;

  static int64_t GetMonotonicMilliseconds() {
    timespec now{};
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1'000'000;
  }

  int64_t expiry_ms_ = kNever;
};

}  // namespace flockfork::guest
