#include "map/job/fork_watcher.h"

#include <pthread.h>

#include <algorithm>
#include <thread>

#include "client/clone_wait.h"
#include "client/forgotten_fork.h"
#include "map/job/pipe_writers.h"
#include "store/fork_state.h"

namespace flockfork {
namespace {

constexpr char kThreadName[] = "ff-fork-watcher";
constexpr Duration kRetryInterval = 200ms;
// Each query reads the whole queue, which can have thousands of forks.
constexpr Duration kMinReasonInterval = 1s;
constexpr Duration kMaxReasonInterval = 64s;

std::string DescribeWait(const proto::ForkDetails& fork) {
  if (IsWaitingAfterPreemption(fork)) return kPreemptionWaitReason;
  return HasLostAllHosts(fork) ? "waiting for hosts to replace the lost ones" : "";
}

void RecordCommittedFork(const proto::ForkDetails& fork, JobProgress& progress) {
  const proto::ForkRecord& record = fork.record();
  if (!progress.timeline.fork_end) progress.timeline.fork_end = Clock::now();
  progress.fork = {.queued_duration = std::chrono::microseconds(record.admitted_unix_us() -
                                                                record.created_unix_us()),
                   .start_latency = std::chrono::microseconds(record.start_us()),
                   .clone_count = record.clone_hosts_size(),
                   .wait_reason = DescribeWait(fork)};
}

}  // namespace

void WatchForkRecord(const AdminClient& client, const std::string& fork_id, JobState& state,
                     const std::function<void(const absl::StatusOr<ForkStatus>&)>& report_status) {
  const auto record_fork = [&](const proto::ForkDetails& fork) {
    if (IsKilledByRequest(fork.record())) return absl::CancelledError("the fork was killed");
    const uint32_t clone_count = fork.record().clone_hosts_size();
    if (clone_count == 0) return absl::OkStatus();
    // A job that reads this one's output releases its idle hosts when it sees kQueuedThreadName.
    pthread_setname_np(pthread_self(), HasLostAllHosts(fork) ? kQueuedThreadName : kThreadName);
    state.UpdateValue([&](JobProgress& progress) {
      if (progress.fork_id == fork_id) RecordCommittedFork(fork, progress);
    });
    report_status(
        ForkStatus{clone_count, /*are_clones_final=*/fork.state() != proto::ForkSummary::RUNNING});
    return absl::OkStatus();
  };
  // Tasks do not need etcd, so its absence fails no job.
  while (true) {
    const absl::Status status = client.WaitForFork(fork_id, TimePoint::max(), record_fork).status();
    if (status.ok() || state.ReadValue(&JobProgress::fork_id) != fork_id) return;
    if (IsForgottenForkError(status)) return;  // The restore has ended its queue too.
    if (!absl::IsUnavailable(status)) return report_status(status);
    std::this_thread::sleep_for(kRetryInterval);
  }
}

void WatchWaitReason(const AdminClient& client, const std::string& fork_id, JobState& state) {
  const auto has_left_queue = [&](const JobProgress& progress) {
    return progress.fork_id != fork_id || progress.fork.clone_count > 0;
  };
  for (Duration interval = kMinReasonInterval;;
       interval = std::min(4 * interval, kMaxReasonInterval)) {
    if (state.WaitUntil(has_left_queue, Clock::now() + interval).value_or(true)) return;
    const auto fork = client.InspectFork(fork_id);
    state.UpdateValue([&](JobProgress& progress) {
      if (!fork.ok() || fork->wait_reason().empty() || has_left_queue(progress)) return;
      pthread_setname_np(pthread_self(), kQueuedThreadName);
      progress.fork.wait_reason = absl::StrCat("queued, ", fork->wait_reason());
    });
  }
}

}  // namespace flockfork
