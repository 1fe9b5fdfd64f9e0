#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "cluster/placement/capacity.h"
#include "job_service/records/job_rules.h"

namespace flockfork {

// An attached job keeps its fork for this long without a controller. A stall of etcd can end the
// leases of healthy hosts without ending the scheduler's, and those hosts register again.
inline constexpr Duration kForkAbandonmentDelay = 3s;
// An attached job has been without its daemon for this long before the pool looks for its `map`.
inline constexpr Duration kSubmitterLossTimeout = 10s;
// An action that has changed no record by then is repeated.
inline constexpr Duration kJobActionTimeout = 2s;

struct JobAction {
  enum Kind : uint8_t {
    kStartController,
    kAbandonFork,  // Of an attached job whose host is lost. If its `map` lives, it forks again.
    kEndLostJob,
    kFailJob,      // A detached one that can get no controller.
    kSkipCleanup,  // Ends an attached job whose cleanup every live host refuses.
  };

  Kind kind = kStartController;
  std::string job_id;
  int64_t revision = 0;  // The action has no effect on a later record.
  std::string host_name;
  std::string failure_reason;  // Of kFailJob.
};

struct PoolSnapshot {
  std::vector<proto::HostRecord> hosts;  // The live ones.
  PoolUsage usage;
  int64_t now_unix_us = 0;
  // After a stall of etcd, which ends all leases, healthy hosts are about to reclaim their jobs.
  bool has_recent_stall = false;
};

// Returns those of `hosts` that would admit the clones of the job.
std::vector<const proto::HostRecord*> FilterUsableHosts(const proto::JobRecord& record,
                                                        std::span<const proto::HostRecord> hosts);

// Returns why a detached job has no controller. `hosts` are the live ones.
std::string DescribeJobWait(const proto::JobRecord& record,
                            std::span<const proto::HostRecord> hosts);

struct JobCounts {
  size_t queued_count = 0;
  size_t running_count = 0;
  int64_t longest_wait_us = 0;  // Among the queued jobs.
};

// A sans-IO state machine that decides which host starts which controller, and when. Its actions
// are conditional writes, so a stale view or a second scheduler only wastes time. Not thread-safe.
//
// It only bounds the number of controllers. Each user's next job gets one even in a full pool, so
// that QueuePolicy alone decides on order, holds and preemption. See journal/admission-policy.md.
class JobScheduler {
 public:
  // `record` is not final.
  void PutJob(proto::JobRecord record, int64_t revision, TimePoint now);
  // Has no effect on an unknown job.
  void SetController(const std::string& job_id, bool has_controller, TimePoint now);
  void RemoveJob(const std::string& job_id) { jobs_.erase(job_id); }
  bool HasJobs() const { return !jobs_.empty(); }
  JobCounts CountJobs(int64_t now_unix_us) const;
  // If false, Poll returns no action.
  bool HasJobWithoutController() const;

  std::vector<JobAction> Poll(PoolSnapshot pool, TimePoint now);
  void HandleFailure(const JobAction& action, TimePoint now);
  // Says that the daemon `host_name` starts no controller until it restarts.
  void HandleRefusal(const std::string& host_name, std::string reason) {
    refusals_[host_name] = {.reason = std::move(reason)};
  }

 private:
  struct Entry {
    StoredJob job;
    uid_t owner_uid = 0;
    size_t demand_hash = 0;
    TimePoint change_time;
    TimePoint retry_time;    // Until then, an action is in progress.
    std::string start_host;  // Of that action.
    bool has_abandoned_fork = false;
  };
  struct Refusal {
    std::string reason;
    std::optional<uint64_t> incarnation;  // Set by the next Poll.
  };
  class Pass;

  std::map<std::string, Entry> jobs_;                  // By ID, and so by age.
  std::map<std::string, TimePoint> host_retry_times_;  // Of the hosts that have failed a start.
  std::map<std::string, Refusal> refusals_;            // By host name.
};

}  // namespace flockfork
