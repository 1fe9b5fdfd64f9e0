#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "base/condition_variable.h"
#include "cluster/member/wait_limit.h"
#include "store/fork_state.h"

namespace flockfork {

using SharedForkState = std::shared_ptr<const ForkState>;

// False while `state` mixes revisions, because ApplyMembers has overtaken the watch. A conclusion
// from several records can then be one that never held.
bool IsSnapshot(const ForkState& state);

// This host's newest knowledge of one fork's records. No record in it ever moves back to an older
// revision, whether it came from a watch, a heartbeat or a direct read. Thread-safe.
class ForkView {
 public:
  // `on_watch_request` is called by the first RequestWatch, and must not block.
  explicit ForkView(std::function<void()> on_watch_request)
      : on_watch_request_(std::move(on_watch_request)) {}

  // On a clone's host, the view follows the coordinator's heartbeats, so that other members'
  // records can be a second old. After this call it follows the store.
  void RequestWatch();
  bool IsWatchRequested() const { return is_watch_requested_; }

  // Replaces the state unless `state` is older.
  void ApplyState(ForkState state);
  // Takes only the newer member records of `state`, which may be the result of a partial read.
  void ApplyMembers(const ForkState& state);

  // Notes that the fork record existed at `revision`, so a later state without it is a removal.
  void RecordExistence(int64_t revision);

  // Has record_revision 0 until the fork record is known.
  SharedForkState GetState() const;

  // Returns the first state that has the member list and satisfies `predicate`. Returns NotFound
  // once the fork is removed.
  absl::StatusOr<SharedForkState> WaitForState(
      const std::function<bool(const ForkState&)>& predicate, const WaitLimit& limit) const;

 private:
  const std::function<void()> on_watch_request_;
  std::atomic<bool> is_watch_requested_ = false;
  mutable absl::Mutex mutex_;
  mutable ConditionVariable changed_;
  int64_t existence_revision_ ABSL_GUARDED_BY(mutex_) = INT64_MAX;
  SharedForkState state_ ABSL_GUARDED_BY(mutex_) = std::make_shared<ForkState>();
};

}  // namespace flockfork
