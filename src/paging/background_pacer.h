#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <stop_token>
#include <utility>

#include "base/time.h"

namespace flockfork {

// Paces one thread's background work so that it yields to page delivery and to clones. A nice value
// cannot do that: the kernel may schedule each session as a group. Not thread-safe.
//
// The thread runs freely while cores are idle. Otherwise it waits while pages arrive, and then gets
// a share of its time that grows over ten seconds: a short job pays little, and a longer one is
// unlikely to end before the work does.
class BackgroundPacer {
 public:
  // `count_arrivals` returns the number of pages that have arrived so far.
  BackgroundPacer(double min_idle_core_count, std::function<uint64_t()> count_arrivals)
      : min_idle_core_count_(min_idle_core_count), count_arrivals_(std::move(count_arrivals)) {}

  // Runs the short `task` when it is due, unless a stop is requested first.
  void RunTask(absl::FunctionRef<void()> task, const std::stop_token& stop_token);

 private:
  enum class Load { kIdle, kBusy, kBusyWithDelivery };

  Load SampleLoad();

  const double min_idle_core_count_;
  const std::function<uint64_t()> count_arrivals_;
  TimePoint sample_time_;
  TimePoint delivery_time_ = Clock::now();  // When pages were last arriving.
  uint64_t idle_ticks_ = 0;
  uint64_t arrival_count_ = 0;
  Load load_ = Load::kIdle;
};

}  // namespace flockfork
