#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <string>
#include <vector>

#include "base/condition_variable.h"
#include "cluster/host/fork_participant.h"

namespace flockfork {

// The forks in which this host takes part. Thread-safe.
class ForkTable {
 public:
  explicit ForkTable(const ClusterContext& context) : context_(context) {}
  // Waits until every participant has ended.
  ~ForkTable();

  // Starts the participant if there is none.
  ForkParticipant::Reference JoinFork(const std::string& fork_id);
  // Returns null if there is none.
  std::shared_ptr<ForkParticipant> FindFork(const std::string& fork_id) const;
  std::vector<std::shared_ptr<ForkParticipant>> ListForks() const;

  // Returns the attempt in whose PID namespace `guest` runs, or null.
  std::shared_ptr<CloneAttempt> FindEnclosingAttempt(const GuestProcess& guest) const;
  // Also finds the attempt of a further process and of its descendants.
  std::shared_ptr<CloneAttempt> FindOwningAttempt(const GuestProcess& guest) const;

 private:
  const ClusterContext& context_;
  mutable absl::Mutex mutex_;
  ConditionVariable participant_ended_;
  int thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::map<std::string, std::shared_ptr<ForkParticipant>> participants_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
