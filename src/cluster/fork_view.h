#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <string>

#include "cluster/wait_limit.h"
#include "store/fork_state.h"

namespace flockfork {

using SharedForkState = std::shared_ptr<const ForkState>;

// This host's newest knowledge of one fork's records. No record in it ever moves back to an older
// revision, whether it came from a watch or from a direct read. Thread-safe.
class ForkView {
 public:
  // `on_request` is called by the first RequestAllMembers, and must not block.
  explicit ForkView(std::function<void()> on_request) : on_request_(std::move(on_request)) {}

  // By default, the view may learn of other hosts' members only from the coordinator, about once
  // per second. After this call it follows all of them in the store.
  void RequestAllMembers();
  bool AreAllMembersRequested() const { return are_all_members_requested_; }

  // Replaces the state unless `state` is older.
  void ApplyState(ForkState state);
  // Takes only the newer member records of `state`, which may be the result of a partial read.
  void ApplyMembers(const ForkState& state);

  // Notes that the fork record existed at `revision`, so a later state without it is a removal.
  void NoteExistence(int64_t revision);

  // Has record_revision 0 until the fork record is known.
  SharedForkState GetState() const;

  // Returns the first state that has the member list and satisfies `predicate`. Returns NotFound
  // once the fork is removed.
  absl::StatusOr<SharedForkState> WaitForState(
      const std::function<bool(const ForkState&)>& predicate, const WaitLimit& limit) const;

 private:
  const std::function<void()> on_request_;
  std::atomic<bool> are_all_members_requested_ = false;
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  int64_t existence_revision_ = INT64_MAX;
  ForkState early_members_;  // From ApplyMembers, until state_ has the member list.
  SharedForkState state_ = std::make_shared<ForkState>();
};

}  // namespace flockfork
