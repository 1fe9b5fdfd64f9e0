#include "tasks/timeline/timeline_recorder.h"

#include <algorithm>

namespace flockfork {
namespace {

constexpr Duration kWriteInterval = 5s;
// A finished fork's timeline is dropped if etcd stays unavailable for this long.
constexpr Duration kRetryTimeout = 10min;

}  // namespace

void TimelineRecorder::RecordRun(const std::string& fork_id, const EndedTaskRun& run) {
  const absl::MutexLock lock(&mutex_);
  ForkEntry& fork = forks_[fork_id];
  fork.builder.AddRun(run);
  if (fork.write_time != TimePoint::max()) return;
  fork.write_time = Clock::now() + kWriteInterval;
  thread_.RequestStep();
}

void TimelineRecorder::FinishFork(const std::string& fork_id) {
  const absl::MutexLock lock(&mutex_);
  const auto entry = forks_.find(fork_id);
  if (entry == forks_.end()) return;
  entry->second.write_time = Clock::now();
  entry->second.expiry_time = Clock::now() + kRetryTimeout;
  thread_.RequestStep();
}

TimePoint TimelineRecorder::WriteNextTimeline() {
  std::string fork_id;
  proto::TaskTimeline timeline;
  {
    const absl::MutexLock lock(&mutex_);
    const auto next = std::ranges::min_element(
        forks_, {}, [](const auto& entry) { return entry.second.write_time; });
    if (next == forks_.end()) return TimePoint::max();
    if (next->second.write_time > Clock::now()) return next->second.write_time;
    fork_id = next->first;
    timeline = next->second.builder.BuildTimeline();
    next->second.write_time = TimePoint::max();
  }
  const absl::Status status =
      catalog_.WriteTimeline(fork_id, incarnation_, timeline, Clock::now() + kWriteInterval);

  const TimePoint now = Clock::now();
  const absl::MutexLock lock(&mutex_);
  ForkEntry& fork = forks_[fork_id];
  if (!status.ok()) fork.write_time = std::min(fork.write_time, now + kWriteInterval);
  const bool is_complete =
      fork.expiry_time != TimePoint::max() && fork.write_time == TimePoint::max();
  if (is_complete || now >= fork.expiry_time) forks_.erase(fork_id);
  return now;
}

}  // namespace flockfork
