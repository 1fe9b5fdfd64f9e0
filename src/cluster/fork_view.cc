#include "cluster/fork_view.h"

#include <algorithm>

#include "base/status.h"

namespace flockfork {
namespace {

void CopyNewerMembers(const ForkState& source, ForkState& target) {
  const size_t member_count = std::min(source.members.size(), target.members.size());
  for (size_t member_id = 0; member_id < member_count; ++member_id) {
    if (source.member_revisions[member_id] > target.member_revisions[member_id]) {
      target.members[member_id] = source.members[member_id];
      target.member_revisions[member_id] = source.member_revisions[member_id];
    }
  }
}

}  // namespace

bool IsSnapshot(const ForkState& state) {
  return std::ranges::all_of(state.member_revisions,
                             [&](int64_t revision) { return revision <= state.revision; });
}

void ForkView::RequestWatch() {
  if (!is_watch_requested_.exchange(true)) on_watch_request_();
}

void ForkView::ApplyState(ForkState state) {
  const absl::MutexLock lock(&mutex_);
  if (state.revision < state_->revision) return;
  if (state.record_revision != 0)
    existence_revision_ = std::min(existence_revision_, state.revision);
  state.is_removed = state.record_revision == 0 && state.revision >= existence_revision_;
  CopyNewerMembers(*state_, state);
  state_ = std::make_shared<ForkState>(std::move(state));
  changed_.NotifyAll();
}

void ForkView::ApplyMembers(const ForkState& state) {
  const absl::MutexLock lock(&mutex_);
  ForkState merged = *state_;
  CopyNewerMembers(state, merged);
  state_ = std::make_shared<ForkState>(std::move(merged));
  changed_.NotifyAll();
}

void ForkView::RecordExistence(int64_t revision) {
  const absl::MutexLock lock(&mutex_);
  existence_revision_ = std::min(existence_revision_, revision);
}

SharedForkState ForkView::GetState() const {
  const absl::MutexLock lock(&mutex_);
  return state_;
}

absl::StatusOr<SharedForkState> ForkView::WaitForState(
    const std::function<bool(const ForkState&)>& predicate, const WaitLimit& limit) const {
  const absl::MutexLock lock(&mutex_);
  while (!state_->is_removed && !(state_->IsCommitted() && predicate(*state_))) {
    if (state_->record.phase() == proto::ForkRecord::ABORTED) return MakeAbortError(state_->record);
    FF_RETURN_IF_ERROR(limit.CheckLimit());
    changed_.WaitUntil(mutex_, limit.GetNextCheckTime());
  }
  if (state_->is_removed) return absl::NotFoundError("the fork has been removed");
  return state_;
}

}  // namespace flockfork
