#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/step_thread.h"

namespace flockfork {

// Admits only users with a Slurm allocation on this host, and ends their clones after it. One
// thread runs all queries and all callbacks, so a host has at most one request at slurmctld, and
// none while it is idle. Thread-safe.
class AllocationMonitor {
 public:
  struct Options {
    // FindRunningSlurmJob for this host.
    std::function<absl::StatusOr<std::string>(uid_t, const std::string& likely_job_id)> find_job;
    std::function<std::set<uid_t>()> list_clone_owners;
    // `reason` is the error of find_job.
    std::function<void(uid_t, const absl::Status& reason)> kill_clones;
    // The time between the queries for a user who has clones.
    std::function<Duration()> get_poll_interval;
    Duration outage_timeout{};         // Clones continue for this long while Slurm does not answer.
    Duration min_query_interval = 1s;  // For each user.
  };

  explicit AllocationMonitor(Options options);

  // Succeeds if a query has found an allocation, and its answer is younger than min_query_interval
  // or than the query's duration. The user's job may have just started, so a denial comes only from
  // a query that began after `start_time`, or during this call. The former is returned at once, and
  // renewed for later calls.
  absl::Status CheckAllocation(uid_t uid, TimePoint deadline,
                               TimePoint start_time = TimePoint::max());

 private:
  struct User {
    absl::StatusOr<std::string> job_id;  // The result of the last query.
    TimePoint query_time = TimePoint::min();
    TimePoint expiry_time = TimePoint::min();   // Of job_id, for admission.
    TimePoint request_time = TimePoint::min();  // Of the last CheckAllocation that needs a query.
    TimePoint poll_time = TimePoint::min();
    std::optional<TimePoint> outage_start_time;
  };

  TimePoint RunDueQueries();
  void QueryUser(uid_t uid, const std::string& likely_job_id);

  const Options options_;
  absl::Mutex mutex_;
  ConditionVariable query_finished_;
  std::map<uid_t, User> users_ ABSL_GUARDED_BY(mutex_);
  StepThread thread_{"ff-slurm", [this] { return RunDueQueries(); }};
};

// Returns an interval at which all hosts together poll about 25 times per second, or less often.
Duration ComputeSlurmPollInterval(size_t host_count);

}  // namespace flockfork
