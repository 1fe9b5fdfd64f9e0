#include "admin/admin_session.h"

#include <absl/synchronization/mutex.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "admin/host_listing.h"
#include "admin/host_replicas.h"
#include "admin/live_usage.h"
#include "admin/parent_session.h"
#include "base/condition_variable.h"
#include "base/sleep.h"
#include "client/clone_wait.h"
#include "client/framing.h"
#include "cluster/container_id.h"
#include "cluster/member/member_rules.h"
#include "images/image_session.h"
#include "images/parent_directory.h"
#include "job_service/history/job_history.h"
#include "job_service/restore_recovery.h"
#include "results/replica_file.h"
#include "results/result_removal.h"
#include "store/fork_catalog.h"
#include "store/host_catalog.h"
#include "store/image_catalog.h"
#include "store/job_catalog.h"
#include "store/queue_store.h"

namespace flockfork {
namespace {

using Request = proto::AdminRequest;

// A watcher pauses for this long for each member that it has read, up to kMaxReadPause.
constexpr Duration kReadPausePerMember = 1ms;
constexpr Duration kMaxReadPause = 20ms;
constexpr Duration kMaxReadInterval = 1s;
// A kill request waits this long for the processes to end. A host that is cut off ends them later.
constexpr Duration kExitTimeout = 5s;

// Returns an empty name if the attempt never had a host, or the record omits it.
std::string GetAttemptHost(const proto::MemberRecord& clone, uint32_t attempt) {
  uint32_t attempt_number = 1;
  for (const proto::EarlierAttempt& earlier : clone.earlier_attempts()) {
    if (attempt_number == attempt) return earlier.host_name();
    attempt_number += 1 + earlier.omitted_successor_count();
  }
  return attempt == clone.attempt() ? clone.host().name() : "";
}

// The revision that a watch has reported last. Thread-safe.
class LatestRevision {
 public:
  void SetRevision(int64_t revision) {
    const absl::MutexLock lock(&mutex_);
    revision_ = revision;
    changed_.NotifyOne();
  }

  void WaitUntilAbove(int64_t revision, TimePoint deadline, const std::stop_token& stop_token) {
    const absl::MutexLock lock(&mutex_);
    changed_.WaitUntil(mutex_, deadline, stop_token,
                       [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return revision_ > revision; });
  }

 private:
  absl::Mutex mutex_;
  ConditionVariable changed_;
  int64_t revision_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace

void AdminSession::ServeRequest() {
  const std::stop_callback unblock(stop_token_, [this] { shutdown(connection_fd_, SHUT_RDWR); });
  const absl::Status status = HandleRequest();
  proto::AdminResponse response;
  response.set_is_last(true);
  response.set_error_code(status.raw_code());
  response.set_error_message(std::string(status.message()));
  SendFrame(connection_fd_, response).IgnoreError();
}

absl::Status AdminSession::HandleRequest() {
  FF_RETURN_IF_ERROR(
      ReceiveFrame(connection_fd_, request_, kMaxAdminRequestBytes, kAdminRequestTimeout));
  request_.DiscardUnknownFields();  // Parts of a request are stored in etcd.
  if (request_.version() != kAdminProtocolVersion) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "this command uses admin protocol version %d, but flockforkd uses version %d; restart the "
        "daemon after an upgrade",
        request_.version(), kAdminProtocolVersion));
  }
  FF_RETURN_IF_ERROR(SendFrame(connection_fd_, proto::AdminResponse()));
  FF_ASSIGN_OR_RETURN(container_id_, options_.read_container_id(connection_fd_, peer_));
  return RunOperation();
}

absl::Status AdminSession::RunOperation() {
  switch (request_.operation()) {
    case Request::LIST_HOSTS:
      return SendHosts();
    case Request::LIST_FORKS:
      return SendForks();
    case Request::INSPECT_FORK: {
      FF_ASSIGN_OR_RETURN(ForkState state, ReadFork());
      AddLiveUsage(context_.channels, request_.live_usage_count(), state);
      if (state.IsCommitted() && !state.HasEnded() && !state.record.stored_image_id().empty()) {
        const auto image = ImageCatalog(context_.etcd)
                               .ReadEntry(state.record.stored_image_id(), GetEtcdDeadline());
        return SendFork(state, image.ok() ? image->record.wait_reason() : "");
      }
      if (state.record.phase() != proto::ForkRecord::QUEUED) return SendFork(state);
      FF_ASSIGN_OR_RETURN(const std::string wait_reason,
                          QueueStore(context_.etcd).DescribeWait(state.record, GetEtcdDeadline()));
      return SendFork(state, wait_reason);
    }
    case Request::WATCH_FORK:
      return FollowFork([this](const ForkState& state) -> absl::StatusOr<bool> {
        FF_RETURN_IF_ERROR(SendFork(state));
        return state.GetOverallState() != proto::ForkSummary::RUNNING;
      });
    case Request::READ_RESULT:
      return SendResult();
    case Request::MARK_COLLECTED:
      FF_RETURN_IF_ERROR(ReadClone().status());
      return store_.MarkResultCollected(request_.fork_id(), request_.clone_id(), GetEtcdDeadline());
    case Request::READ_LOG:
      return SendLog();
    case Request::KILL_FORK:
      return KillFork().status();
    case Request::REMOVE_FORK:
      return IsSegmentName(request_.fork_id()) ? RemoveSegment() : KillAndRemoveFork();
    case Request::DRAIN_HOST:
    case Request::RESUME_HOST:
    case Request::FORGET_HOST:
    case Request::CHECK_EVACUATION:
      return ChangeHost();
    case Request::READ_METRICS: {
      const std::string text = FormatMetrics(options_.paging_metrics);
      return SendData(std::as_bytes(std::span(text)));
    }
    case Request::SERVE_PARENT:
      if (request_.is_new_parent()) {
        FF_RETURN_IF_ERROR(CheckAcceptsNewParent(context_.etcd, context_.GetHostName()));
      }
      request_.mutable_parent()->mutable_record()->set_container_id(container_id_);
      return RunParentSession(context_, connection_fd_, peer_, request_.parent());
    case Request::LIST_PARENTS:
      return SendParents();
    case Request::CALL_PARENT:
      return CallParent();
    case Request::CALL_IMAGES:
      return ServeImageCall(*context_.images, {connection_fd_, peer_.uid, container_id_},
                            request_.payload());
    case Request::WRITE_PROGRESS:
      FF_RETURN_IF_ERROR(CheckForkAccess());
      return JobCatalog(context_.etcd)
          .WriteProgress(request_.fork_id(), request_.progress(), GetEtcdDeadline());
    case Request::READ_PROGRESS:
      return SendProgress();
    case Request::READ_TIMELINES:
      return SendTimelines();
    case Request::CALL_JOBS:
      return options_.serve_job_call(connection_fd_, peer_, container_id_);
    default:
      return absl::UnimplementedError(absl::StrCat("unknown operation ", request_.operation()));
  }
}

absl::StatusOr<ForkState> AdminSession::ReadFork() {
  absl::StatusOr<ForkState> state = store_.ReadFork(request_.fork_id(), GetEtcdDeadline());
  if (absl::IsNotFound(state.status()))
    return ExplainMissingFork(context_.etcd, request_.fork_id());
  FF_RETURN_IF_ERROR(state.status());
  FF_RETURN_IF_ERROR(CheckOwner(state->record));
  return state;
}

absl::StatusOr<proto::MemberRecord> AdminSession::ReadClone() {
  if (request_.clone_id() == 0) return absl::OutOfRangeError("clone IDs start at 1");
  FF_ASSIGN_OR_RETURN(ForkState state, store_.ReadMember(request_.fork_id(), request_.clone_id(),
                                                         GetEtcdDeadline()));
  FF_RETURN_IF_ERROR(CheckOwner(state.record));
  return std::move(state.members[request_.clone_id()]);
}

absl::Status AdminSession::CheckForkAccess() {
  FF_ASSIGN_OR_RETURN(const ForkState state,
                      store_.ReadMember(request_.fork_id(), /*member_id=*/0, GetEtcdDeadline()));
  return CheckOwner(state.record);
}

absl::Status AdminSession::CheckOwner(const proto::ForkRecord& record) const {
  if (!IsVisibleInContainer(record, container_id_)) {
    return absl::PermissionDeniedError(absl::StrFormat(
        "permission denied: fork %s does not belong to this container; run the command outside it",
        record.fork_id()));
  }
  if (peer_.MayAccess(record.owner_uid())) return absl::OkStatus();
  return absl::PermissionDeniedError(
      absl::StrFormat("permission denied: fork %s belongs to uid %d; run as that user or as root",
                      record.fork_id(), record.owner_uid()));
}

// The watch only signals changes. A read, unlike a watch, fails if this host is cut off, which
// sends the client to another daemon.
absl::Status AdminSession::FollowFork(const ForkVisitor& visit) {
  LatestRevision latest_revision;
  std::unique_ptr<ForkWatch> watch;
  do {
    FF_ASSIGN_OR_RETURN(const ForkState state, ReadFork());
    FF_ASSIGN_OR_RETURN(const bool is_done, visit(state));
    if (is_done) return absl::OkStatus();
    if (watch == nullptr) {
      watch = store_.WatchFork(request_.fork_id(), [&](const ForkState& latest) {
        latest_revision.SetRevision(latest.revision);
      });
    }
    SleepUnlessStopped(std::min(std::ssize(state.members) * kReadPausePerMember, kMaxReadPause),
                       stop_token_);
    latest_revision.WaitUntilAbove(state.revision, Clock::now() + kMaxReadInterval, stop_token_);
  } while (!stop_token_.stop_requested());
  return absl::UnavailableError("flockforkd is stopping");
}

absl::Status AdminSession::SendHosts() {
  FF_ASSIGN_OR_RETURN(const std::vector<proto::HostStatus> hosts,
                      DescribeHosts(context_.etcd, context_.channels));
  proto::AdminResponse response;
  response.mutable_hosts()->Assign(hosts.begin(), hosts.end());
  return SendFrame(connection_fd_, response);
}

absl::Status AdminSession::SendForks() {
  ForkCatalog catalog(context_.etcd);
  // First, so that a fork which ends in between has a final summary.
  FF_ASSIGN_OR_RETURN(const auto active_forks, catalog.ReadActiveForks(GetEtcdDeadline()));
  std::map<std::string, const ForkState*> states;
  for (const ForkState& state : active_forks) states[state.record.fork_id()] = &state;
  FF_ASSIGN_OR_RETURN(auto summaries, catalog.ListSummaries(GetEtcdDeadline()));
  proto::AdminResponse response;
  for (proto::ForkSummary& summary : summaries) {
    if (!peer_.MayAccess(summary.owner_uid()) || !IsVisibleInContainer(summary, container_id_) ||
        summary.phase() == proto::ForkRecord::PREPARING ||
        summary.phase() == proto::ForkRecord::ABORTED) {
      continue;
    }
    if (const ForkState* state = states[summary.fork_id()];
        state != nullptr && summary.state() == proto::ForkSummary::RUNNING) {
      // Its entry has left the queue with the lease of its host.
      if (summary.phase() == proto::ForkRecord::QUEUED && !state->has_coordinator) continue;
      summary.set_state(state->GetOverallState());
    }
    *response.add_forks() = std::move(summary);
  }
  return SendFrame(connection_fd_, response);
}

absl::Status AdminSession::SendFork(const ForkState& state, const std::string& wait_reason) const {
  proto::AdminResponse response;
  proto::ForkDetails& fork = *response.mutable_fork();
  fork.set_state(state.GetOverallState());
  *fork.mutable_record() = state.record;
  fork.mutable_members()->Assign(state.members.begin(), state.members.end());
  const bool is_preempted = wait_reason.empty() && IsWaitingAfterPreemption(fork);
  fork.set_wait_reason(is_preempted ? kPreemptionWaitReason : wait_reason);
  return SendFrame(connection_fd_, response);
}

absl::Status AdminSession::SendData(std::span<const std::byte> bytes) const {
  return SendDataFrame(connection_fd_, {bytes});
}

absl::Status AdminSession::SendResult() {
  FF_ASSIGN_OR_RETURN(const proto::MemberRecord clone, ReadClone());
  if (!clone.has_result()) {
    return absl::NotFoundError(absl::StrFormat("clone %d of fork %s has not committed a result",
                                               request_.clone_id(), request_.fork_id()));
  }
  return context_.MakeReplicaClient().ReadResult(
      MakeResultReference(request_.fork_id(), request_.clone_id(), clone.result()),
      request_.offset(), request_.size(), std::bind_front(SendDataFrame, connection_fd_),
      stop_token_);
}

absl::Status AdminSession::SendLog() {
  FF_ASSIGN_OR_RETURN(const proto::MemberRecord clone, ReadClone());
  const std::string host_name = GetAttemptHost(clone, request_.attempt());
  if (host_name.empty()) return absl::OkStatus();
  proto::ReadLogRequest request;
  request.mutable_key()->set_fork_id(request_.fork_id());
  request.mutable_key()->set_clone_id(request_.clone_id());
  request.set_attempt(request_.attempt());
  request.set_offset(request_.offset());
  request.set_selects_files(request_.selects_files());
  const absl::Status status = context_.MakeReplicaClient().ReadLog(
      host_name, request, std::bind_front(&AdminSession::SendData, this));
  if (!absl::IsNotFound(status)) return status;
  return absl::NotFoundError(
      absl::StrCat(request.selects_files()
                       ? "the attempt has not ended, or has left no archive (see its log) on "
                       : "the log is not on ",
                   host_name));
}

absl::Status AdminSession::SendParents() const {
  FF_ASSIGN_OR_RETURN(const auto parents,
                      ParentDirectory(context_, container_id_).ListParents(peer_));
  proto::AdminResponse response;
  response.mutable_parents()->Assign(parents.begin(), parents.end());
  return SendFrame(connection_fd_, response);
}

absl::Status AdminSession::CallParent() const {
  proto::AdminResponse response;
  // The empty responses also keep the client from timing out.
  const auto is_canceled = [&] { return !SendFrame(connection_fd_, response).ok(); };
  FF_ASSIGN_OR_RETURN(*response.mutable_data(), ParentDirectory(context_, container_id_)
                                                    .CallParent(peer_.uid, request_.parent_name(),
                                                                request_.payload(), is_canceled));
  return SendFrame(connection_fd_, response);
}

absl::Status AdminSession::SendProgress() {
  FF_RETURN_IF_ERROR(CheckForkAccess());
  proto::AdminResponse response;
  FF_ASSIGN_OR_RETURN(
      *response.mutable_progress(),
      JobCatalog(context_.etcd).ReadProgress(request_.fork_id(), GetEtcdDeadline()));
  return SendFrame(connection_fd_, response);
}

absl::Status AdminSession::SendTimelines() {
  FF_RETURN_IF_ERROR(CheckForkAccess());
  FF_ASSIGN_OR_RETURN(
      const auto timelines,
      JobCatalog(context_.etcd).ReadTimelines(request_.fork_id(), GetEtcdDeadline()));
  proto::AdminResponse response;
  response.mutable_timelines()->Assign(timelines.begin(), timelines.end());
  return SendFrame(connection_fd_, response);
}

absl::StatusOr<ForkState> AdminSession::KillFork() {
  FF_ASSIGN_OR_RETURN(ForkState last_state, ReadFork());
  if (last_state.record.phase() == proto::ForkRecord::FINISHED &&
      last_state.GetOverallState() != proto::ForkSummary::RUNNING)
    return last_state;
  spdlog::info("fork_id={} killed by uid {}", request_.fork_id(), peer_.uid);
  FF_RETURN_IF_ERROR(store_.KillFork(request_.fork_id(), GetEtcdDeadline()));
  const TimePoint deadline = Clock::now() + kExitTimeout;
  FF_RETURN_IF_ERROR(FollowFork([&](const ForkState& state) {
    last_state = state;
    return state.record.phase() != proto::ForkRecord::COMMITTED || Clock::now() >= deadline;
  }));
  return last_state;
}

absl::Status AdminSession::KillAndRemoveFork() {
  absl::StatusOr<ForkState> killed_state = KillFork();
  // The owner of a corrupt record is unknown. Its tombstone lists no result, so the hosts
  // quarantine them.
  if (absl::IsDataLoss(killed_state.status())) {
    if (peer_.uid != 0 || !container_id_.empty()) {
      return AddContext(killed_state.status(), "only root can remove this fork");
    }
    killed_state = ForkState();
    killed_state->record.set_fork_id(request_.fork_id());
  }
  FF_ASSIGN_OR_RETURN(const ForkState state, std::move(killed_state));
  // The janitor finishes a fork whose hosts are lost without recording its clones' exits.
  if (!state.HasEnded() && (std::ranges::any_of(state.members, IsServingNestedFork) ||
                            HasHostWithNestedFork(context_.channels, state))) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the clones of fork %s have ended, but a fork that one of them made "
                        "still needs its pages; wait for that fork, or kill it",
                        request_.fork_id()));
  }
  return RemoveFork(context_.etcd, context_.MakeReplicaClient(), state, GetEtcdDeadline());
}

absl::Status AdminSession::RemoveSegment() const {
  if (peer_.uid != 0 || !container_id_.empty()) {
    return absl::PermissionDeniedError(
        "permission denied: only root can remove a segment of the job history");
  }
  return JobHistory(context_).RemoveLostSegment(request_.fork_id());
}

absl::Status AdminSession::ChangeHost() {
  if (peer_.uid != 0) return absl::PermissionDeniedError("permission denied: run this as root");
  const std::string& host_name = request_.host_name();
  if (request_.operation() == Request::CHECK_EVACUATION) {
    return CheckEvacuation(context_, host_name, stop_token_);
  }
  HostCatalog catalog(context_.etcd);
  if (request_.operation() != Request::FORGET_HOST) {
    return catalog.SetDraining(host_name, request_.operation() == Request::DRAIN_HOST,
                               GetEtcdDeadline());
  }
  FF_RETURN_IF_ERROR(CheckHostHasNoReplica(context_, host_name));
  return catalog.ForgetHost(host_name, GetEtcdDeadline());
}

}  // namespace flockfork
