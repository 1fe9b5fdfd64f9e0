// Prints, as JSON, how long a fork of one clone takes, and the medians for the start of an empty
// task process and for its whole life.
#include <err.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "base/time.h"
#include "flockfork.h"

namespace flockfork {
namespace {

constexpr size_t kProcessCount = 301;

double GetElapsedMilliseconds(TimePoint start_time) {
  return ToSeconds(Clock::now() - start_time) * 1e3;
}

[[noreturn]] void TimeProcesses(ff_cluster* cluster) {
  if (ff_get_process_channel(cluster) >= 0) _exit(0);
  std::array<double, kProcessCount> start_ms{};
  std::array<double, kProcessCount> life_ms{};
  for (size_t index = 0; index < kProcessCount; ++index) {
    const TimePoint start_time = Clock::now();
    const int process_fd = ff_start_process(cluster, STDOUT_FILENO, STDOUT_FILENO);
    start_ms[index] = GetElapsedMilliseconds(start_time);
    if (process_fd < 0 || ff_wait_process(process_fd, nullptr, -1) != 0)
      errx(1, "%s", ff_get_last_error());
    life_ms[index] = GetElapsedMilliseconds(start_time);
    close(process_fd);
  }
  std::ranges::sort(start_ms);
  std::ranges::sort(life_ms);
  const double medians[] = {start_ms[kProcessCount / 2], life_ms[kProcessCount / 2]};
  _exit(ff_commit_result(cluster, medians, sizeof medians) == 0 ? 0 : 1);
}

}  // namespace
}  // namespace flockfork

int main() {
  const ff_fork_options options{.clone_count = 1};
  ff_cluster* cluster = nullptr;
  const flockfork::TimePoint start_time = flockfork::Clock::now();
  const int member_id = ff_fork(&options, &cluster);
  if (member_id > 0) flockfork::TimeProcesses(cluster);
  const double fork_ms = flockfork::GetElapsedMilliseconds(start_time);
  double medians[2] = {};
  if (member_id < 0 || ff_join_clones(cluster, -1) < 0 ||
      ff_read_result(cluster, 1, 0, medians, sizeof medians) < 0) {
    errx(1, "%s", ff_get_last_error());
  }
  std::printf("{\"fork_ms\": %.1f, \"start_ms\": %.2f, \"life_ms\": %.2f}\n", fork_ms, medians[0],
              medians[1]);
}
