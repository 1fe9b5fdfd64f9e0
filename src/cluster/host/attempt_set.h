#pragma once

#include <memory>
#include <vector>

#include "cluster/host/clone_attempt.h"
#include "cluster/host/fork_allocation.h"

namespace flockfork {

// The attempts of one fork that are released on this host and not yet recorded as exited. Each has
// a thread that waits for its exit and records it. Thread-safe.
class AttemptSet {
 public:
  explicit AttemptSet(ForkAllocation& allocation) : allocation_(allocation) {}

  // Releases the restored `attempt` as `member`, and removes it from the allocation after its exit.
  // The attempt's thread holds `owner`, which must keep this object alive.
  void StartAttempt(std::shared_ptr<CloneAttempt> attempt, std::shared_ptr<LocalMember> member,
                    std::shared_ptr<void> owner);

  // The following do not block.
  void KillFencedAttempts(const ForkState& state) const;
  bool IsEmpty() const;
  // These two return null if there is no such attempt.
  std::shared_ptr<CloneAttempt> FindAttempt(uint32_t clone_id, uint32_t attempt_number) const;
  // `pid_namespaces` is a result of GuestProcess::ListNamespaces.
  std::shared_ptr<CloneAttempt> FindEnclosingAttempt(std::span<const ino_t> pid_namespaces) const;
  std::vector<std::shared_ptr<CloneAttempt>> ListAttempts() const;

 private:
  void RunAttempt(std::shared_ptr<CloneAttempt> attempt);

  ForkAllocation& allocation_;
  mutable absl::Mutex mutex_;
  std::vector<std::shared_ptr<CloneAttempt>> attempts_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
