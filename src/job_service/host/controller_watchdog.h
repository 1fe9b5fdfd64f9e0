#pragma once

#include <absl/synchronization/mutex.h>

#include <stop_token>
#include <thread>

#include "maintenance/host_context.h"
#include "proto/job_calls.pb.h"

namespace flockfork {

inline constexpr Duration kDirectoryProbeTimeout = 4s;

// Finds out whether a live controller of this host must be replaced. It needs a drain, or a failed
// probe that another host would pass: a lack of progress proves nothing, since a task can take
// hours. Thread-safe.
class ControllerWatchdog {
 public:
  // `record` is that of the controller's claim.
  ControllerWatchdog(const HostContext& context, proto::JobRecord record);

  // Takes the controller's last update, and returns an error once it must be replaced. It is
  // DeadlineExceeded for a stall, and FailedPrecondition if the job must wait as a record. Never
  // blocks.
  absl::Status CheckController(const proto::JobUpdate& update);

 private:
  void RunProbes(const std::stop_token& stop_token);
  absl::Status CheckNetwork();
  absl::Status CheckCloneHosts();
  // Returns an empty string unless the controller must end while its fork has no clone.
  std::string FindReasonToRelaunch();
  absl::Status CheckDrains();
  // Returns an empty string unless the controller or the fork's launch is on a draining host, and
  // other hosts can take both.
  std::string FindReasonToMove();
  std::string GetForkId();
  absl::Status CheckStall(const std::stop_token& stop_token);
  // Returns an empty string until the stall has lasted long enough for a replacement.
  std::string GetStallReason();

  const HostContext& context_;
  const proto::JobRecord record_;

  absl::Mutex mutex_;
  std::string fork_id_ ABSL_GUARDED_BY(mutex_);
  bool has_started_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_committing_ ABSL_GUARDED_BY(mutex_) = false;
  std::string stall_reason_ ABSL_GUARDED_BY(mutex_);
  TimePoint stall_start_time_ ABSL_GUARDED_BY(mutex_);
  absl::Status error_ ABSL_GUARDED_BY(mutex_);

  // Only thread_ uses these four.
  TimePoint move_time_ = TimePoint::max();
  TimePoint relaunch_time_ = TimePoint::max();
  std::string launched_fork_id_ = record_.summary().fork_id();
  proto::HostReference launch_host_;  // Of that fork, unless an earlier controller has started it.
  std::jthread thread_;
};

}  // namespace flockfork
