#pragma once

#include <future>
#include <list>

#include "base/step_thread.h"
#include "job_service/scheduling/job_scheduler.h"
#include "maintenance/host_context.h"
#include "store/etcd/etcd_watcher.h"

namespace flockfork {

// Runs the JobScheduler while this host holds the scheduler's key. Only a few hosts are candidates
// for that key, and none while the pool has no unfinished job. Thread-safe.
class SchedulerDriver {
 public:
  explicit SchedulerDriver(const HostContext& context) : context_(context) {}
  ~SchedulerDriver();

  // Makes this host a candidate for some seconds. Never blocks.
  void WakeScheduler();

 private:
  TimePoint RunStep();
  absl::Status UpdateRole();
  void DropRole();
  absl::Status ResignRole();
  void ApplyWatchUpdate(const WatchUpdate& update);
  absl::Status ScheduleJobs();
  absl::StatusOr<PoolSnapshot> ReadPool() const;
  absl::Status RunAction(const JobAction& action) const;
  absl::Status WakeStandbys();

  const HostContext& context_;
  const TimePoint creation_time_ = Clock::now();
  std::atomic<TimePoint> candidacy_end_time_ = TimePoint::min();
  std::atomic<TimePoint> last_peer_time_ = TimePoint::min();  // When CheckPeers last succeeded.

  absl::Mutex mutex_;
  std::vector<WatchUpdate> watch_updates_ ABSL_GUARDED_BY(mutex_);

  // Only thread_ uses these.
  std::unique_ptr<EtcdWatch> watch_;  // Set while this host has the role.
  int64_t role_lease_id_ = 0;
  JobScheduler scheduler_;
  std::list<std::pair<JobAction, std::future<absl::Status>>> running_actions_;
  TimePoint next_candidacy_time_;
  TimePoint last_job_time_;
  TimePoint next_poll_time_;
  TimePoint standby_wake_time_;
  StepThread thread_{"ff-scheduler", [this] { return RunStep(); }};
};

}  // namespace flockfork
