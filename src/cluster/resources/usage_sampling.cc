#include "cluster/resources/usage_sampling.h"

#include <algorithm>

#include "system/thread_cpu_time.h"

namespace flockfork {

void SampleUntilExit(const std::function<bool(Duration interval)>& wait_for_exit,
                     const std::function<void()>& measure) {
  constexpr int kCostRatio = 100;
  Duration interval = kMinSampleInterval;
  while (!wait_for_exit(interval)) {
    // Elapsed time would include waits for a core or a lock, which cost nothing.
    const Duration start_cpu_time = GetThreadCpuTime();
    measure();
    interval = std::clamp((GetThreadCpuTime() - start_cpu_time) * kCostRatio, kMinSampleInterval,
                          kMaxSampleInterval);
  }
}

}  // namespace flockfork
