#include "cluster/host/attempt_set.h"

#include <pthread.h>

#include <thread>

namespace flockfork {
namespace {

bool ShouldKillAttempt(const ForkState& state, const CloneAttempt& attempt) {
  if (state.is_removed) return true;
  if (!state.IsCommitted()) return false;
  const MemberIdentity& identity = attempt.GetMember()->GetIdentity();
  const proto::MemberRecord& member = state.members[identity.member_id];
  if (SparesExitedClones(state.record) && attempt.HasCompleteOutput()) {
    return HasAttemptEnded(member, identity.attempt);
  }
  return IsFenced(state.record, member, identity.attempt);
}

}  // namespace

void AttemptSet::StartAttempt(std::shared_ptr<CloneAttempt> attempt,
                              std::shared_ptr<LocalMember> member, std::shared_ptr<void> owner) {
  attempt->AssignMember(std::move(member));
  attempt->GetFreezer().AttachAllocation(allocation_);
  {
    // Before the release, so that the clone's first call finds its member.
    const absl::MutexLock lock(&mutex_);
    attempts_.push_back(attempt);
  }
  attempt->ReleaseProcess();
  std::thread([this, attempt = std::move(attempt), owner = std::move(owner)]() mutable {
    pthread_setname_np(pthread_self(), "ff-attempt");
    RunAttempt(std::move(attempt));
  }).detach();
}

void AttemptSet::RunAttempt(std::shared_ptr<CloneAttempt> attempt) {
  uint32_t ended_count = 0;
  // A nested fork can be waiting for the cores of the clone that has made it.
  const std::shared_ptr<void> exit_note = attempt->WaitAndRecordExit([&] {
    ended_count = 1;
    allocation_.ForceUpdateUsage([](ForkUsage& usage) { ++usage.ended_clone_count; });
  });
  {
    const absl::MutexLock lock(&mutex_);
    std::erase(attempts_, attempt);
  }
  const auto remove_frozen_clone = attempt->GetFreezer().DetachAllocation();
  attempt.reset();
  allocation_.ForceUpdateUsage([&](ForkUsage& usage) {
    remove_frozen_clone(usage);
    --usage.clone_count;
    usage.ended_clone_count -= ended_count;
  });
}

void AttemptSet::KillFencedAttempts(const ForkState& state) const {
  const absl::MutexLock lock(&mutex_);
  for (const auto& attempt : attempts_) {
    if (ShouldKillAttempt(state, *attempt)) {
      attempt->KillExceptSnapshots({kKilledReason}, state.is_removed || state.record.is_killed());
    }
  }
}

bool AttemptSet::IsEmpty() const {
  const absl::MutexLock lock(&mutex_);
  return attempts_.empty();
}

std::shared_ptr<CloneAttempt> AttemptSet::FindAttempt(uint32_t clone_id,
                                                      uint32_t attempt_number) const {
  const absl::MutexLock lock(&mutex_);
  for (const auto& attempt : attempts_) {
    const MemberIdentity& identity = attempt->GetMember()->GetIdentity();
    if (identity.member_id == clone_id && identity.attempt == attempt_number) return attempt;
  }
  return nullptr;
}

std::vector<std::shared_ptr<CloneAttempt>> AttemptSet::ListAttempts() const {
  const absl::MutexLock lock(&mutex_);
  return {attempts_.begin(), attempts_.end()};
}

std::shared_ptr<CloneAttempt> AttemptSet::FindEnclosingAttempt(
    std::span<const ino_t> pid_namespaces) const {
  const absl::MutexLock lock(&mutex_);
  for (const auto& attempt : attempts_) {
    if (std::ranges::count(pid_namespaces, attempt->GetProcess().GetPidNamespace()) > 0) {
      return attempt;
    }
  }
  return nullptr;
}

}  // namespace flockfork
