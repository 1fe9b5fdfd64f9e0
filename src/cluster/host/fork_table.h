#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <string>

#include "cluster/host/fork_participant.h"

namespace flockfork {

// The forks in which this host takes part. Thread-safe. Must live until the process exits.
class ForkTable {
 public:
  explicit ForkTable(const ClusterContext& context) : context_(context) {}

  // Starts the participant if there is none.
  ForkParticipant::Pin JoinFork(const std::string& fork_id);
  // Returns null if there is none.
  std::shared_ptr<ForkParticipant> FindFork(const std::string& fork_id) const;

  // Returns the attempt in whose PID namespace `pid` runs, or null.
  std::shared_ptr<CloneAttempt> FindEnclosingAttempt(pid_t pid) const;

 private:
  const ClusterContext& context_;
  mutable std::mutex mutex_;
  std::condition_variable participant_ended_;
  std::map<std::string, std::shared_ptr<ForkParticipant>> participants_;
};

}  // namespace flockfork
