#pragma once

#include <algorithm>

#include "base/time.h"

namespace flockfork {

class TokenBucket {
 public:
  explicit TokenBucket(int burst_count) : burst_count_(burst_count) {}

  // Takes a token if one is left. They accrue at one for each `interval`.
  bool TakeToken(Duration interval, TimePoint now) {
    full_time_ = std::max(full_time_, now);
    if (full_time_ >= now + burst_count_ * interval) return false;
    full_time_ += interval;
    return true;
  }

 private:
  int burst_count_;
  TimePoint full_time_;
};

}  // namespace flockfork
