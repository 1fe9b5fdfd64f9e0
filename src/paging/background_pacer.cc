#include "paging/background_pacer.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "base/sleep.h"

namespace flockfork {
namespace {

// /proc/stat counts in ticks of 10 ms.
constexpr Duration kSampleInterval = 100ms;
// Delivery has paused if fewer pages arrive in one interval, such as a few faults or file pages.
constexpr uint64_t kMinDeliveryPageCount = 256;
constexpr double kMinTimeShare = 0.1;
constexpr std::chrono::duration<double> kRampDuration = 10s;

uint64_t ReadIdleTicks() {
  std::ifstream stream("/proc/stat");
  std::string label;
  uint64_t busy_ticks = 0;
  uint64_t idle_ticks = 0;
  uint64_t io_wait_ticks = 0;
  stream >> label >> busy_ticks >> busy_ticks >> busy_ticks >> idle_ticks >> io_wait_ticks;
  return idle_ticks + io_wait_ticks;
}

}  // namespace

void BackgroundPacer::RunTask(absl::FunctionRef<void()> task, const std::stop_token& stop_token) {
  while (SampleLoad() == Load::kBusyWithDelivery) {
    if (!SleepUnlessStopped(kSampleInterval, stop_token)) return;
  }
  const TimePoint start_time = Clock::now();
  task();
  if (load_ == Load::kIdle) return;
  const Duration task_time = std::min<Duration>(Clock::now() - start_time, kSampleInterval / 4);
  const double share =
      std::clamp((start_time - delivery_time_) / kRampDuration, kMinTimeShare, 1.0);
  SleepUnlessStopped(std::chrono::duration_cast<Duration>(task_time * (1 / share - 1)), stop_token);
}

BackgroundPacer::Load BackgroundPacer::SampleLoad() {
  const TimePoint now = Clock::now();
  if (now - sample_time_ < kSampleInterval) return load_;
  const std::chrono::duration<double> elapsed_time = now - std::exchange(sample_time_, now);
  const uint64_t earlier_ticks = std::exchange(idle_ticks_, ReadIdleTicks());
  const uint64_t earlier_arrival_count = std::exchange(arrival_count_, count_arrivals_());
  const bool is_delivering = arrival_count_ - earlier_arrival_count >= kMinDeliveryPageCount;
  if (is_delivering) delivery_time_ = now;
  const double idle_seconds =
      (static_cast<double>(idle_ticks_) - static_cast<double>(earlier_ticks)) /
      static_cast<double>(sysconf(_SC_CLK_TCK));
  if (earlier_ticks != 0 && idle_seconds >= min_idle_core_count_ * elapsed_time.count()) {
    return load_ = Load::kIdle;
  }
  return load_ = is_delivering ? Load::kBusyWithDelivery : Load::kBusy;
}

}  // namespace flockfork
