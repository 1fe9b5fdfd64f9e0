#include "cluster/host/parent_member.h"

#include <poll.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include "base/status.h"
#include "cluster/host/release_markers.h"
#include "cluster/placement/placement.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr int kStepIntervalMs = 200;

// The fork is committed, so a failure must not end the parent's membership.
UniqueFd CreateCloseEvent(const std::string& fork_id) {
  UniqueFd event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!event.IsValid()) {
    spdlog::warn("fork_id={} polls the parent's handle every {} ms: {}", fork_id, kStepIntervalMs,
                 MakeErrnoError("eventfd failed").ToString());
  }
  return event;
}

// Returns a value that execve(2) changes, or an empty string if it is unknown. The auxiliary vector
// has randomized addresses, and reading it does not take the lock of the process's memory.
std::string ReadProgramId(const GuestProcess& process) {
  const std::string vector = ReadProcFile(process.pid, "auxv").value_or("");
  if (vector.empty() || !process.CheckIsRunning().ok()) return "";
  return absl::StrCat(HashStably(vector));
}

}  // namespace

ParentMember::ParentMember(const ClusterContext& context, GuestProcess process,
                           const MemberIdentity& identity, std::shared_ptr<ForkView> view,
                           std::function<void()> on_end)
    : context_(context),
      process_(std::move(process)),
      member_(std::make_shared<LocalMember>(context, identity, /*stdout_is_result=*/false,
                                            std::move(view))),
      on_end_(std::move(on_end)),
      close_event_(CreateCloseEvent(identity.fork_id)),
      program_id_(ReadProgramId(process_)),
      thread_(std::bind_front(&ParentMember::RecordProgressUntilEnd, this)) {}

void ParentMember::CloseHandle() {
  const absl::MutexLock lock(&mutex_);
  is_closed_ = true;
  if (close_event_.IsValid()) eventfd_write(close_event_.Get(), 1);
}

void ParentMember::RecordExitStatus(int exit_status) {
  const absl::MutexLock lock(&mutex_);
  reported_wait_status_ = W_EXITCODE(exit_status, 0);
}

void ParentMember::RecordProgressUntilEnd(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "ff-parent");
  std::array<pollfd, 2> events{{{.fd = close_event_.Get(), .events = POLLIN},
                                {.fd = process_.GetPidfd(), .events = POLLIN}}};
  const std::string& fork_id = member_->GetIdentity().fork_id;
  const ReleaseMarkers markers(context_.config);
  markers.CreateMarker(fork_id, process_.uid, program_id_);
  // A recovered parent can have called execve(2) while no daemon ran.
  if (member_->GetIdentity().is_recovered) program_id_ = markers.ReadProgramId(fork_id);
  std::optional<AttemptOutcome> outcome;
  while (!stop_token.stop_requested()) {
    poll(events.data(), outcome ? 0 : events.size(), kStepIntervalMs);
    if (!outcome) outcome = DetermineOutcome();
    if (absl::IsUnavailable(member_->RecordReadResults())) continue;
    if (outcome && !absl::IsUnavailable(RecordParentEnd(context_.forks, fork_id, *outcome))) {
      markers.RemoveHandleFiles(fork_id);
      break;
    }
  }
  has_ended_ = true;
  on_end_();
}

std::optional<AttemptOutcome> ParentMember::DetermineOutcome() const {
  // First, so that a close or a report that precedes the exit is seen below.
  const bool has_exited = !process_.CheckIsRunning().ok();
  std::optional<int> wait_status = has_exited ? process_.ReadExitStatus() : std::nullopt;
  const MemberIdentity& identity = member_->GetIdentity();
  if (identity.is_recovered && ReleaseMarkers(context_.config).IsReleased(identity.fork_id)) {
    return AttemptOutcome{};
  }
  if (!has_exited && !program_id_.empty()) {
    const std::string current_id = ReadProgramId(process_);
    if (!current_id.empty() && current_id != program_id_) return AttemptOutcome{};
  }
  absl::ReleasableMutexLock lock(&mutex_);
  if (is_closed_) return AttemptOutcome{};
  if (!has_exited) return std::nullopt;
  if (!wait_status) wait_status = reported_wait_status_;
  lock.Release();
  if (!wait_status) wait_status = exit_monitor_.ReadExitStatus();
  return AttemptOutcome{wait_status ? GetFailureReason(*wait_status)
                                    : "ended without ff_close_cluster or exit(3); Linux before "
                                      "6.15 does not keep the exit status",
                        /*is_retriable=*/false};
}

absl::Status RecordParentEnd(ForkStore& forks, const std::string& fork_id,
                             const AttemptOutcome& outcome) {
  const auto end_parent = [&](const proto::ForkRecord& fork, proto::MemberRecord& parent) {
    if (parent.is_handle_released()) return false;
    parent.set_is_handle_released(true);
    EndAttempt(fork, outcome, GetUnixMicroseconds(), parent);
    return true;
  };
  FF_ASSIGN_OR_RETURN(const ForkState state,
                      forks.UpdateMember(fork_id, kParentId, end_parent, Clock::now() + 1s));
  // A parent that has failed may not have saved what it has read.
  const auto& clone_ids = state.members[kParentId].read_clone_ids();
  if (clone_ids.empty() || !outcome.failure_reason.empty()) return absl::OkStatus();
  return forks.MarkResultsCollected(fork_id, {clone_ids.begin(), clone_ids.end()},
                                    GetStoreDeadline());
}

}  // namespace flockfork
