#include "daemon/guest_session.h"

#include <flockfork.h>

#include "base/fd_wait.h"
#include "base/status.h"
#include "cluster/guest_error.h"
#include "cluster/host/fork_grant.h"
#include "cluster/launch/fork_record.h"
#include "cluster/launch/guest_fork.h"
#include "cluster/resources/call_cpu_charge.h"
#include "daemon/fork_check.h"
#include "daemon/parent_recovery.h"
#include "daemon/process_session.h"
#include "daemon/task_queue_calls.h"
#include "daemon/task_session.h"
#include "store/queue_store.h"
#include "tasks/task_children.h"

namespace flockfork {
namespace {

using guest_protocol::Operation;

template <typename Value>
std::span<const std::byte> AsBytes(const Value& value) {
  return std::as_bytes(std::span(&value, 1));
}

// Returns RestoredProcess::VerifyInheritedState for `attempt`, which it does not keep alive.
// `attempt` is null for a parent that is not a clone.
std::function<absl::Status()> MakeVerifier(const std::shared_ptr<CloneAttempt>& attempt) {
  if (attempt == nullptr) return absl::OkStatus;
  return [weak_attempt = std::weak_ptr(attempt)] {
    const std::shared_ptr<CloneAttempt> live_attempt = weak_attempt.lock();
    return live_attempt != nullptr ? live_attempt->GetProcess().VerifyInheritedState()
                                   : absl::CancelledError("the attempt has ended");
  };
}

class GuestSession {
 public:
  GuestSession(const ClusterContext& context, ForkTable& table, TaskService& tasks,
               const WorkerMount& worker_mount, const GuestProcess& guest,
               GuestConnection& connection, const guest_protocol::Request& request)
      : context_(context),
        table_(table),
        tasks_(tasks),
        worker_mount_(worker_mount),
        guest_(guest),
        connection_(connection),
        request_(request) {
    limit_.is_abandoned = [&connection] { return connection.IsClosedByGuest(); };
    if (request.timeout_ms >= 0)
      limit_.deadline = Clock::now() + std::chrono::milliseconds(request.timeout_ms);
  }

  void ServeCall() {
    if (const absl::Status status = DispatchCall(); !status.ok())
      connection_.SendError(status, error_value_);
  }

 private:
  // Sends the reply, except for the error that it returns.
  absl::Status DispatchCall() {
    const GuestCall call{guest_, request_, connection_};
    switch (request_.operation) {
      case Operation::kFork:
        return ServeFork();
      case Operation::kCheckFork:
        return ServeForkCheck(context_.config, table_, guest_, connection_);
      case Operation::kResolveFork:
        return ServeResolveFork();
      case Operation::kGetWaitReason:
        return ServeGetWaitReason();
      case Operation::kPrefetchMemory:
        return ServePrefetch();
      case Operation::kZeroUnfetchedPages:
        return ServeZeroUnfetchedPages();
      case Operation::kReportExit:
        return ServeReportExit();
      case Operation::kOpenTaskQueue:
        return ServeOpenTaskQueue(call, tasks_);
      case Operation::kCloseTaskQueue:
        return ServeCloseTaskQueue(call, tasks_);
      case Operation::kAttachFork:
        return ServeAttachFork(call, tasks_, context_.forks);
      case Operation::kOpenTaskSession:
        return ServeTaskSession();
      case Operation::kStartProcess:
      case Operation::kForbidFileOutput:
        return ServeProcessCall(call);
      case Operation::kOpenWorkerDirectory:
      case Operation::kGetCloneGrant:
        return ServeWorkerCall();
      default:
        return DispatchMemberCall();
    }
  }

  std::weak_ptr<CloneCgroup> FindCallerCgroup() const {
    const auto attempt = context_.cgroups != nullptr ? table_.FindOwningAttempt(guest_) : nullptr;
    return attempt != nullptr ? attempt->GetCgroup() : std::weak_ptr<CloneCgroup>();
  }

  absl::Status DispatchMemberCall() {
    const CallCpuCharge cpu_charge(FindCallerCgroup());
    if (request_.operation == Operation::kOpenScratchFile) {
      return ServeScratchFile(connection_, FindCallerAttempt().get());
    }
    if (request_.operation == Operation::kFindPrivateFile) {
      return ServePrivateFile(connection_, FindCallerAttempt().get(), request_.capacity);
    }
    if (request_.operation == Operation::kGetMinFreeDiskBytes) {
      return connection_.SendReply(static_cast<int64_t>(context_.config.min_free_disk_bytes));
    }
    FF_ASSIGN_OR_RETURN(const std::shared_ptr<LocalMember> member, FindCaller());
    switch (request_.operation) {
      case Operation::kGetMember:
        return ServeGetMember(*member);
      case Operation::kGetCloneCount: {
        FF_ASSIGN_OR_RETURN(const uint32_t clone_count, member->ReadCloneCount());
        return connection_.SendReply(clone_count);
      }
      case Operation::kSendMessage:
        return ServeSendMessage(*member);
      case Operation::kReceiveMessage:
      case Operation::kReceiveUnfencedMessage:
        return ServeReceiveMessage(*member);
      case Operation::kWaitBarrier:
        return ServeWaitBarrier(*member);
      case Operation::kCommitResult:
        return ServeCommitResult(*member);
      case Operation::kJoinClones:
        return ServeJoinClones(*member);
      case Operation::kReadResult:
        return ServeReadResult(*member);
      case Operation::kKillClones:
        return ServeKillClones(*member);
      case Operation::kCloseCluster:
        return ServeClose(*member);
      default:
        return MakeGuestError(EPROTO, absl::StrCat("unknown operation ", request_.operation));
    }
  }

  absl::Status ReplyIfOk(const absl::Status& status) {
    return status.ok() ? connection_.SendReply() : status;
  }

  absl::Status SendGrant(const MemberIdentity& identity, int64_t value = 0) {
    return connection_.SendReply(value,
                                 AsBytes(MakeForkGrantReply(identity, context_.config).grant));
  }

  absl::Status ServeFork() {
    FF_ASSIGN_OR_RETURN(ForkRequest request, connection_.ReceiveForkRequest());
    const guest_protocol::ForkArguments arguments = request.arguments;
    GuestFork guest_fork(context_, table_, guest_, std::move(request));
    FF_RETURN_IF_ERROR(
        SendGrant({.fork_id = guest_fork.GetForkId()},
                  guest_fork.HasRetainedImage() ? guest_protocol::kHasRetainedImage : 0));
    if ((arguments.flags & guest_protocol::kCaptureOnly) != 0) {
      return ReplyIfOk(guest_fork.CaptureWithoutLaunch(connection_.GetFd()));
    }
    const auto return_to_parent = [&](const MemberIdentity& parent) {
      if (arguments.task_queue_id != 0 && context_.this_host.name() == arguments.task_host_name) {
        tasks_.AttachFork(arguments.task_queue_id, parent.fork_id, guest_.uid);
      }
      SendGrant(parent).IgnoreError();
    };
    guest_fork.CaptureAndLaunch(
        connection_.GetFd(),
        {limit_.is_abandoned, [this] { return connection_.SendReply(); }, return_to_parent,
         [this](const absl::Status& error) { connection_.SendError(error); }});
    return absl::OkStatus();
  }

  // Closes the connection without a reply while the outcome stays unknown; the guest asks again.
  absl::Status ServeResolveFork() {
    absl::StatusOr<ForkState> state = ReadOwnFork();
    if (state.ok()) {
      state = ResolveFork(context_.forks, request_.fork_id,
                          "the parent lost its daemon during the commit", GetStoreDeadline());
    }
    if (absl::IsUnavailable(state.status())) return absl::OkStatus();
    if (!state.ok()) return MakeGuestError(ETIMEDOUT, state.status().message());
    return SendGrant(GetParentIdentity(state->record));
  }

  absl::Status ServeGetWaitReason() {
    FF_ASSIGN_OR_RETURN(const ForkState state, ReadOwnFork());
    if (IsKilledByRequest(state.record)) return MakeGuestError(ECANCELED, "the fork was killed");
    if (state.record.phase() != proto::ForkRecord::QUEUED) return connection_.SendReply();
    FF_ASSIGN_OR_RETURN(
        std::string reason,
        QueueStore(context_.forks.GetEtcdClient()).DescribeWait(state.record, GetStoreDeadline()));
    reason.resize(std::min(reason.size(), request_.capacity));
    return connection_.SendReply(0, std::as_bytes(std::span(reason)));
  }

  absl::Status ServePrefetch() {
    if (const auto attempt = table_.FindEnclosingAttempt(guest_)) {
      attempt->GetProcess().GetMemory().Prefetch(
          {request_.offset, std::min(request_.capacity, UINT64_MAX - request_.offset)});
    }
    return connection_.SendReply();
  }

  absl::Status ServeZeroUnfetchedPages() {
    if (const auto attempt = FindCallerAttempt();
        attempt && attempt->GetProcess().IsSameProcess(guest_)) {
      attempt->GetProcess().GetMemory().ZeroUnfetchedPages({request_.offset, request_.capacity});
    }
    return connection_.SendReply();
  }

  absl::Status ServeReportExit() {
    for (const auto& participant : table_.ListForks()) {
      participant->RecordParentExitStatus(guest_, static_cast<uint8_t>(request_.offset));
    }
    return connection_.SendReply();
  }

  absl::Status ServeProcessCall(const GuestCall& call) {
    const bool is_start = request_.operation == Operation::kStartProcess;
    if (const std::shared_ptr<CloneAttempt> attempt = FindCallerAttempt()) {
      return is_start ? ServeStartProcess(call, *attempt) : ServeFileGuard(call, *attempt, nullptr);
    }
    if (const auto participant = table_.FindFork(request_.fork_id); participant && !is_start) {
      for (const auto& attempt : participant->GetAttempts().ListAttempts()) {
        const auto process = attempt->GetTaskProcesses().FindProcess(guest_);
        if (process != nullptr) return ServeFileGuard(call, *attempt, process.get());
      }
    }
    return MakeGuestError(EPERM, "only a clone can make this call");
  }

  absl::Status ServeWorkerCall() {
    const std::shared_ptr<CloneAttempt> attempt = FindCallerAttempt();
    const std::shared_ptr<LocalMember> member = attempt ? attempt->GetMember() : nullptr;
    if (member == nullptr) return MakeGuestError(EPERM, "only a clone can make this call");
    if (request_.operation == Operation::kGetCloneGrant) return SendGrant(member->GetIdentity());
    FF_ASSIGN_OR_RETURN(const UniqueFd directory, worker_mount_.OpenDirectory());
    return SendReplyAndDescriptor(connection_, directory.Get());
  }

  // Keeps this thread after the reply, until the guest closes the session.
  absl::Status ServeTaskSession() {
    std::weak_ptr<TaskQueue> queue;
    const bool is_child = request_.capacity == task_protocol::kChildSession;
    if (request_.offset != 0) {
      FF_ASSIGN_OR_RETURN(queue, tasks_.FindStandaloneQueue(request_.offset, guest_));
    } else if (auto attempt = is_child ? table_.FindEnclosingAttempt(guest_) : FindCallerAttempt();
               attempt && attempt->GetMember()->GetIdentity().fork_id == request_.fork_id) {
      const auto verify_clone = MakeVerifier(attempt);
      const std::weak_ptr weak_attempt = attempt;
      FF_ASSIGN_OR_RETURN(const pid_t child_id, is_child ? AddTaskChild(*attempt, guest_) : 0);
      FF_ASSIGN_OR_RETURN(const auto worker, tasks_.GetWorker(std::exchange(attempt, nullptr)));
      if (connection_.SendReply().ok())
        ServeCloneSession(connection_, *worker, verify_clone, FindCallerCgroup(), weak_attempt,
                          child_id);
      return absl::OkStatus();
    } else {
      FF_RETURN_IF_ERROR(FindCaller().status());
      FF_ASSIGN_OR_RETURN(queue, tasks_.GetParentQueue(request_.fork_id));
    }
    if (connection_.SendReply().ok()) ServeConsumerSession(connection_, queue);
    return absl::OkStatus();
  }

  // Returns null unless the caller is a clone.
  std::shared_ptr<CloneAttempt> FindCallerAttempt() {
    std::shared_ptr<CloneAttempt> attempt = table_.FindEnclosingAttempt(guest_);
    return attempt && attempt->GetProcess().IsSameProcess(guest_) ? attempt : nullptr;
  }

  // Returns the fork's record if the caller is its parent.
  absl::StatusOr<ForkState> ReadOwnFork() {
    FF_ASSIGN_OR_RETURN(ForkState state,
                        context_.forks.ReadMember(request_.fork_id, kParentId, GetStoreDeadline()));
    const proto::ForkRecord& record = state.record;
    FF_ASSIGN_OR_RETURN(const std::string start_id, guest_.ReadStartId());
    if (!guest_.MayAccess(record.owner_uid()) || record.parent_pid() != guest_.pid ||
        (!record.parent_start_id().empty() && record.parent_start_id() != start_id) ||
        record.parent_host().name() != context_.this_host.name()) {
      return MakeGuestError(EPERM,
                            absl::StrFormat("process %d is not a member of fork %s; a handle works "
                                            "only in the process that ff_fork returned it to",
                                            guest_.pid, request_.fork_id));
    }
    return state;
  }

  absl::StatusOr<std::shared_ptr<LocalMember>> FindCaller() {
    if (const auto participant = table_.FindFork(request_.fork_id)) {
      if (auto member = participant->FindMemberByProcess(guest_)) return member;
    }
    // A parent survives a restart of its daemon, and can still collect its results.
    const bool may_wait = request_.operation == Operation::kJoinClones ||
                          request_.operation == Operation::kReadResult;
    absl::StatusOr<ForkState> own_fork = ReadOwnFork();
    while (may_wait && absl::IsUnavailable(own_fork.status()) && limit_.CheckLimit().ok()) {
      own_fork = ReadOwnFork();
    }
    FF_ASSIGN_OR_RETURN(const ForkState state, std::move(own_fork));
    if (!state.IsCommitted() && !state.record.is_elastic()) {
      return MakeGuestError(EINVAL, "the fork is not committed");
    }
    if (auto member = RecoverParent(table_, state.record, guest_)) return member;
    return MakeGuestError(EINVAL, "the handle is closed");
  }

  static absl::Status CheckCanCommunicate(const LocalMember& member) {
    if (!member.GetIdentity().is_recovered) return absl::OkStatus();
    return MakeGuestError(EHOSTDOWN,
                          "flockforkd has restarted on the parent's host, which ends the "
                          "parent's messages and barriers; results remain readable");
  }

  absl::Status ServeGetMember(LocalMember& caller) {
    FF_ASSIGN_OR_RETURN(const proto::MemberRecord record, caller.ReadMember(request_.member_id));
    static_assert(+FF_MEMBER_SUCCEEDED == +proto::MemberRecord::SUCCEEDED &&
                  +FF_MEMBER_FAILED == +proto::MemberRecord::FAILED);
    ff_member member{.state = static_cast<ff_member_state>(record.state()),
                     .attempt = record.attempt()};
    absl::SNPrintF(member.host_name, sizeof member.host_name, "%s", record.host().name());
    absl::SNPrintF(member.failure_reason, sizeof member.failure_reason, "%s",
                   record.failure_reason());
    return connection_.SendReply(0, AsBytes(member));
  }

  absl::Status ServeSendMessage(LocalMember& member) {
    FF_RETURN_IF_ERROR(CheckCanCommunicate(member));
    FF_ASSIGN_OR_RETURN(const uint64_t size_bytes, connection_.GetMessageSize());
    const auto receive_message = [this, verify_clone =
                                            MakeVerifier(table_.FindEnclosingAttempt(guest_))] {
      auto message = connection_.ReceiveMessage();
      if (absl::Status status = verify_clone(); !status.ok()) message = std::move(status);
      return message;
    };
    return ReplyIfOk(
        member.GetMessenger().SendMessage(request_.member_id, size_bytes, receive_message, limit_));
  }

  absl::Status ServeCommitResult(LocalMember& member) {
    const auto verify_clone = MakeVerifier(FindCallerAttempt());
    if (const auto attempt = FindCallerAttempt(); attempt != nullptr && !member.HasCommitted()) {
      FF_RETURN_IF_ERROR(attempt->VerifyWrittenFiles());
    }
    return ReplyIfOk(
        member.CommitResult([&](std::span<std::byte> buffer) -> absl::StatusOr<size_t> {
          FF_ASSIGN_OR_RETURN(const size_t size_bytes, connection_.ReceiveResultBytes(buffer));
          if (size_bytes == 0) FF_RETURN_IF_ERROR(verify_clone());
          return size_bytes;
        }));
  }

  absl::Status ServeReceiveMessage(LocalMember& member) {
    FF_RETURN_IF_ERROR(CheckCanCommunicate(member));
    const Messenger::Receiver receiver{
        .pid = guest_.pid,
        .is_fenced = request_.operation == Operation::kReceiveMessage,
        .waits_without_limit = request_.timeout_ms < 0 || IsPoll()};
    return member.GetMessenger().ReceiveMessage(limit_, receiver, [this](const Message& message) {
      const size_t size_bytes = message.data.size();
      if (size_bytes <= request_.capacity) {
        return connection_.DeliverReply(message.source_id, std::as_bytes(std::span(message.data)));
      }
      error_value_ = static_cast<int64_t>(size_bytes);
      return MakeGuestError(
          EMSGSIZE, absl::StrFormat("the next message has %d bytes, and capacity is %d", size_bytes,
                                    request_.capacity));
    });
  }

  absl::Status ServeWaitBarrier(LocalMember& member) {
    const bool may_have_arrived = (request_.offset & guest_protocol::kMayHaveArrived) != 0;
    if (absl::Status status = CheckCanCommunicate(member); !status.ok()) {
      // EHOSTDOWN would say that the barrier opens for no member.
      return may_have_arrived ? MakeGuestError(ECONNRESET, status.message()) : status;
    }
    MemberBarrier::Call call{.send_reply = [this] { return connection_.DeliverReply(); },
                             .is_poll = IsPoll()};
    if (request_.timeout_ms >= 0 && !may_have_arrived) {
      call.propose_arrival = [this] {
        return connection_.DeliverReply(guest_protocol::kArrivalProposal);
      };
    }
    // A cancelled call only stops writing, because it waits for the withdrawal.
    limit_.is_abandoned = [this] {
      return WaitForFdEvents(connection_.GetFd(), POLLRDHUP, Clock::now());
    };
    return member.GetBarrier().WaitBarrier(limit_, call);
  }

  bool IsPoll() const { return (request_.offset & guest_protocol::kIsPoll) != 0; }

  absl::Status ServeJoinClones(LocalMember& member) {
    FF_ASSIGN_OR_RETURN(const size_t succeeded_count, member.JoinClones(limit_));
    return connection_.SendReply(static_cast<int64_t>(succeeded_count));
  }

  absl::Status ServeKillClones(LocalMember& member) {
    const TimePoint deadline = Clock::now() + 10s;
    absl::Status status = tasks_.RecordOutcomes(request_.fork_id);
    while (!status.ok() && Clock::now() < deadline)
      status = tasks_.RecordOutcomes(request_.fork_id);
    return ReplyIfOk(status.ok() ? member.KillClones() : status);
  }

  absl::Status ServeReadResult(LocalMember& member) {
    return member.ReadResult(
        request_.member_id, request_.offset,
        std::min<uint64_t>(request_.capacity, guest_protocol::kMaxMessageBytes), limit_,
        [this](std::span<const std::byte> bytes) { return connection_.SendReply(0, bytes); });
  }

  absl::Status ServeClose(const LocalMember& member) {
    if (const auto participant = table_.FindFork(request_.fork_id);
        participant != nullptr && member.GetIdentity().member_id == kParentId) {
      participant->CloseParent();
    }
    return connection_.SendReply();
  }

  const ClusterContext& context_;
  ForkTable& table_;
  TaskService& tasks_;
  const WorkerMount& worker_mount_;
  const GuestProcess& guest_;
  GuestConnection& connection_;
  const guest_protocol::Request& request_;
  WaitLimit limit_;
  int64_t error_value_ = 0;
};

}  // namespace

void ServeGuestCall(const ClusterContext& context, ForkTable& table, TaskService& tasks,
                    JobFileService& job_files, const WorkerMount& worker_mount,
                    const PeerIdentity& peer, GuestConnection& connection) {
  const absl::StatusOr<GuestProcess> guest = GuestProcess::OpenPeer(connection.GetFd(), peer);
  if (!guest.ok()) {
    const bool may_retry = absl::IsResourceExhausted(guest.status());
    return connection.SendError(guest.status(), may_retry ? guest_protocol::kMayRetry : 0);
  }
  const absl::StatusOr<guest_protocol::Request> request = connection.ReceiveRequest();
  if (request.ok() && request->operation == Operation::kAccessJobFiles) {
    job_files.ServeConnection(connection.GetFd(), peer.uid);
  } else if (request.ok()) {
    GuestSession(context, table, tasks, worker_mount, *guest, connection, *request).ServeCall();
  } else if (!absl::IsDeadlineExceeded(request.status())) {
    // Without a reply, a guest that was stopped past the timeout connects again.
    connection.SendError(request.status());
  }
}

}  // namespace flockfork
