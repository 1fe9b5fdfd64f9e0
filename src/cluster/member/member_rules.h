// The rules by which member records change, as functions without I/O. Callers apply the result
// with a compare-and-swap.
#pragma once

#include <absl/status/status.h>

#include <span>
#include <string>

#include "proto/records.pb.h"
#include "protocol/guest_protocol.h"
#include "store/fork_state.h"

namespace flockfork {

using guest_protocol::kParentId;

inline constexpr char kKilledReason[] = "killed";

inline bool IsFinal(const proto::MemberRecord& member) {
  return member.state() != proto::MemberRecord::RUNNING;
}

// A clone that serves a nested fork records its usage at its exit, and has_exited only later.
inline bool IsServingNestedFork(const proto::MemberRecord& member) {
  return IsFinal(member) && member.has_usage() && !member.has_exited();
}

// True if the member will send and receive no further message.
inline bool HasEnded(const proto::MemberRecord& member) {
  return member.state() == proto::MemberRecord::FAILED || member.has_exited() ||
         IsServingNestedFork(member);
}

inline bool IsSameHost(const proto::HostReference& left, const proto::HostReference& right) {
  return left.name() == right.name() && left.incarnation() == right.incarnation();
}

inline constexpr char kTaskQueueEndedReason[] = "its task queue has ended";

// True if the clone has been preempted, and gets a host only through the queue. Without the page
// source it is restarted like a lost one, which has a timeout.
inline bool IsSuspended(const proto::ForkRecord& fork, const proto::MemberRecord& clone) {
  return clone.is_suspended() && !clone.has_host() && !IsFinal(clone) && fork.is_preemptible() &&
         fork.source_loss_reason().empty();
}

// True while the fork waits for hosts, or has a clone that is not final.
inline bool MayRunClones(const ForkState& state) {
  return state.IsCommitted() ? state.CountClones(proto::MemberRecord::RUNNING) > 0
                             : !state.HasEnded();
}

// True if `attempt` is superseded, failed or written off.
bool HasAttemptEnded(const proto::MemberRecord& member, uint32_t attempt);
// True if `attempt` must have no process: it has ended, or the fork is killed.
bool IsFenced(const proto::ForkRecord& fork, const proto::MemberRecord& member, uint32_t attempt);

// How the process of an attempt ended.
struct AttemptOutcome {
  std::string failure_reason;  // Empty for exit status 0.
  bool is_retriable = true;
  bool is_preempted = false;       // By a daemon's orderly shutdown; if elastic, by any host loss.
  bool is_task_crash = false;      // The clone crashed while it held a task.
  bool has_never_run = false;      // Its host had no restored process to release.
  bool is_source_timeout = false;  // Retriable only if another host has the pages.
  bool is_run_aborted = false;     // Killed so that its task can restart. Implies is_preempted.
  bool is_suspension = false;      // Preempted by another fork or a drain.
};

// Applies the end of the current attempt. A final state never changes. A running member succeeds,
// moves to its next attempt without a host, or fails if no attempt remains. Preempted attempts do
// not count against max_attempts, unless that is 1, which promises that no clone of a fixed-size
// fork starts twice. Task crashes, aborted runs and suspensions never count.
void EndAttempt(const proto::ForkRecord& fork, const AttemptOutcome& outcome, int64_t now_unix_us,
                proto::MemberRecord& member);

// True if writing `member` makes a clone of `state` final, and that or another one has failed.
bool MayFailFork(const ForkState& state, uint32_t member_id, const proto::MemberRecord& member);

// Makes `result` the member's only result. Returns -EALREADY or -ESTALE as a guest error if it
// cannot be, and leaves `member` unchanged.
absl::Status CheckCommitAllowed(const proto::MemberRecord& member, uint32_t attempt);
absl::Status AcceptResult(const proto::ResultRecord& result, int64_t now_unix_us,
                          proto::MemberRecord& member);

struct BarrierState {
  enum Kind { kWaiting, kComplete, kBroken };
  Kind kind = kComplete;
  uint32_t absent_member_id = 0;  // Unless complete: a member that has not arrived.
};

// Returns the state of the `barrier_number`-th barrier, counted from 1. Complete and broken are
// permanent in a snapshot: an arrival is withdrawn only while another member is absent, and a final
// member cannot arrive.
BarrierState GetBarrierState(std::span<const proto::MemberRecord> members, uint64_t barrier_number);

// Returns a member other than `caller_id` that has not announced the barrier, unless it is broken.
std::optional<uint32_t> FindUnannouncedMember(std::span<const proto::MemberRecord> members,
                                              uint64_t barrier_number, uint32_t caller_id);

// Returns the failure reason for a wait(2) status; empty for exit status 0.
std::string GetFailureReason(int wait_status);

}  // namespace flockfork
