#pragma once

#include <absl/synchronization/mutex.h>

#include <memory>
#include <optional>
#include <string>

#include "cluster/host/clone_attempt.h"
#include "tasks/task_worker.h"

namespace flockfork {

struct PreemptionRequest {
  std::string reason;
  Duration grace_period;    // For the tasks that the clone holds.
  bool may_freeze = false;  // The waiting fork fits even if the clone keeps its memory.
};

// Takes the cores from one attempt of a preemptible fork. A clone with a long task is *frozen*
// until the host has its cores again, and any other is *suspended*, which ends the attempt. See
// journal/preemption.md. Thread-safe.
class ClonePreemptor : public std::enable_shared_from_this<ClonePreemptor> {
 public:
  ClonePreemptor(std::weak_ptr<CloneAttempt> attempt, std::weak_ptr<TaskWorker> worker)
      : attempt_(std::move(attempt)), worker_(std::move(worker)) {}

  // Does not wait. During a preemption, a request postpones the thaw, and can shorten the grace
  // period or rule out freezing. Callers repeat it, since one that meets a thaw has no effect.
  void PreemptClone(const PreemptionRequest& request);
  bool IsPreempting();
  bool IsObsolete() const { return attempt_.expired(); }

 private:
  struct State {
    std::string reason;
    TimePoint deadline;  // Of the grace period.
    bool may_freeze = false;
    TimePoint last_request_time;
  };

  State GetState();
  void RunPreemption();
  // Returns true once the clone runs again, and false if it must be suspended.
  bool FreezeUntilThaw(TaskWorker& worker);
  bool WaitForThaw(TaskWorker& worker);
  absl::Status RecordFrozenState(bool is_frozen) const;
  void KillClone();

  const std::weak_ptr<CloneAttempt> attempt_;
  const std::weak_ptr<TaskWorker> worker_;
  absl::Mutex mutex_;
  std::optional<State> state_ ABSL_GUARDED_BY(mutex_);  // Set during a preemption.
};

}  // namespace flockfork
