#include "daemon/task_session.h"

#include "base/socket_io.h"
#include "base/status.h"
#include "cluster/files/written_files.h"
#include "cluster/guest_error.h"
#include "tasks/task_children.h"
#include "tasks/task_queue.h"
#include "tasks/task_worker.h"

namespace flockfork {
namespace {

using task_protocol::Call;
using task_protocol::Operation;

// In all sessions, a returned error ends the session. The error of a call goes to SendStatus.
class TaskSession {
 public:
  explicit TaskSession(GuestConnection& connection) : connection_(connection) {}
  virtual ~TaskSession() = default;

  void ServeCalls() {
    WaitLimit limit{.is_abandoned = [this] { return connection_.IsClosedByGuest(); }};
    for (Call call; ReceiveCall(call).ok();) {
      limit.deadline = call.timeout_ms < 0
                           ? TimePoint::max()
                           : Clock::now() + std::chrono::milliseconds(call.timeout_ms);
      if (call.size_bytes > task_protocol::kMaxPayloadBytes || !ServeCall(call, limit).ok()) return;
    }
  }

 protected:
  virtual absl::Status ServeCall(const Call& call, const WaitLimit& limit) = 0;

  absl::Status ReceivePayload(Payload& payload) {
    while (true) {
      const std::span<std::byte> buffer = payload.GetWriteBuffer(scratch_);
      if (buffer.empty()) return absl::OkStatus();
      FF_RETURN_IF_ERROR(ReceiveBytes(buffer.data(), buffer.size()));
      payload.CommitWrite(buffer);
    }
  }

  absl::Status ReceiveBytes(void* buffer, size_t size_bytes) {
    char* destination = static_cast<char*>(buffer);
    const size_t copied_bytes = unread_bytes_.copy(destination, size_bytes);
    unread_bytes_.remove_prefix(copied_bytes);
    return CheckTransfer(
        ReceiveAll(connection_.GetFd(), destination + copied_bytes, size_bytes - copied_bytes));
  }

  bool HasBufferedCall() const { return unread_bytes_.size() >= sizeof(Call); }

  // `payload` can be null.
  absl::Status SendReply(const guest_protocol::Reply& reply, std::string_view prefix = {},
                         const Payload* payload = nullptr) {
    std::string header;
    AppendStructure(reply, header);
    header += prefix;
    int error = SendAll(connection_.GetFd(), header.data(), header.size());
    for (uint64_t offset = 0; error == 0 && payload != nullptr && offset < payload->GetSize();
         offset += Payload::kBlockBytes) {
      FF_ASSIGN_OR_RETURN(const auto bytes, payload->ReadBlock(offset, scratch_));
      error = SendAll(connection_.GetFd(), bytes.data(), bytes.size());
    }
    return CheckTransfer(error);
  }

  absl::Status SendStatus(const absl::Status& status) {
    if (status.ok()) return connection_.SendReply();
    connection_.SendError(status);
    return absl::OkStatus();
  }

  static absl::Status RejectCall() { return absl::InvalidArgumentError("the call is malformed"); }

 private:
  // Reads ahead, so that many small submissions cost one system call.
  absl::Status ReceiveCall(Call& call) {
    if (unread_bytes_.empty()) {
      const ssize_t size_bytes =
          recv(connection_.GetFd(), read_buffer_.data(), read_buffer_.size(), 0);
      if (size_bytes > 0) unread_bytes_ = {read_buffer_.data(), static_cast<size_t>(size_bytes)};
    }
    return ReceiveBytes(&call, sizeof call);
  }

  static absl::Status CheckTransfer(int error) {
    return error == 0 ? absl::OkStatus() : absl::ErrnoToStatus(-error, "the session has ended");
  }

  GuestConnection& connection_;
  std::vector<std::byte> scratch_;
  std::array<char, 8192> read_buffer_{};
  std::string_view unread_bytes_;
};

// Holds the queue only during a call, since a fork(2) child of the owner can keep a session open.
class ConsumerSession : public TaskSession {
 public:
  ConsumerSession(GuestConnection& connection, std::weak_ptr<TaskQueue> queue)
      : TaskSession(connection), queue_(std::move(queue)) {}
  ~ConsumerSession() override {
    if (const auto queue = queue_.lock(); queue && is_submitter_) queue->ReleaseSubmitterRole();
  }

 private:
  absl::Status ServeCall(const Call& call, const WaitLimit& limit) override {
    const std::shared_ptr<TaskQueue> queue = queue_.lock();
    if (queue == nullptr) return RejectCall();
    if (call.operation == Operation::kReceiveOutputs) return ServeReceiveOutputs(*queue, limit);
    if (call.operation == Operation::kSubmitTask) return ServeSubmitTask(*queue, call);
    credit_ = {};
    reserved_input_.reset();
    if (!is_submitter_) {
      const absl::Status status = queue->AcquireSubmitterRole(limit);
      if (!status.ok()) return SendStatus(status);
      is_submitter_ = true;
    }
    if (call.operation == Operation::kRequestCredit) {
      return ServeRequestCredit(*queue, call.size_bytes, limit);
    }
    if (call.operation == Operation::kDeferOutcome) {
      queue->DeferOutcome();
      return SendStatus(absl::OkStatus());
    }
    if (call.operation == Operation::kEndRuns) {
      queue->EndRuns();
      return SendStatus(absl::OkStatus());
    }
    if (call.operation != Operation::kCloseTasks) return RejectCall();
    queue->CloseTasks();
    return SendStatus(absl::OkStatus());
  }

  absl::Status ServeRequestCredit(TaskQueue& queue, uint64_t size_bytes, const WaitLimit& limit) {
    const absl::StatusOr<task_protocol::Credit> credit = queue.WaitForCredit(size_bytes, limit);
    if (!credit.ok()) return SendStatus(credit.status());
    // A submission has no reply, so only this one can report a lack of space.
    reserved_input_ = queue.GetInputStore().AllocatePayload(size_bytes, /*is_required=*/true);
    if (!reserved_input_->IsStored()) return SendStatus(queue.MakeFullDiskError());
    credit_ = *credit;
    std::string payload;
    AppendStructure(credit_, payload);
    return SendReply({.payload_bytes = sizeof credit_}, payload);
  }

  absl::Status ServeSubmitTask(TaskQueue& queue, const Call& call) {
    const uint64_t size_bytes = call.size_bytes;
    if (!credit_.ChargeTask(size_bytes)) return RejectCall();
    std::shared_ptr<Payload> input = std::move(reserved_input_);
    if (input == nullptr || input->GetSize() != size_bytes) {
      input.reset();
      input = queue.GetInputStore().AllocatePayload(size_bytes, /*is_required=*/true);
    }
    FF_RETURN_IF_ERROR(ReceivePayload(*input));
    queue.AddTask(std::move(input), TaskClass::DecodeValue(call.code));
    if (!HasBufferedCall()) queue.RunDueActions();
    return absl::OkStatus();
  }

  absl::Status ServeReceiveOutputs(TaskQueue& queue, const WaitLimit& limit) {
    const absl::StatusOr<OutputBatch> batch = queue.TakeOutputs(limit);
    if (!batch.ok()) return SendStatus(batch.status());
    absl::Status status = SendReply({.value = static_cast<int64_t>(batch->output_count)},
                                    batch->prefix, batch->payload.get());
    if (!status.ok()) {
      queue.EndQueue(MakeGuestError(EIO, absl::StrCat("outputs were lost: ", status.message())));
    }
    return status;
  }

  const std::weak_ptr<TaskQueue> queue_;
  bool is_submitter_ = false;
  task_protocol::Credit credit_;
  std::shared_ptr<Payload> reserved_input_;  // For the task that has requested credit_.
};

class CloneSession : public TaskSession {
 public:
  CloneSession(GuestConnection& connection, TaskWorker& worker,
               std::function<absl::Status()> verify_clone, std::weak_ptr<CloneCgroup> cgroup,
               std::weak_ptr<CloneAttempt> attempt, pid_t child_id)
      : TaskSession(connection),
        worker_(worker),
        verify_clone_(std::move(verify_clone)),
        cpu_charge_(std::move(cgroup)),
        attempt_(std::move(attempt)),
        child_id_(child_id) {}

 private:
  absl::Status ServeCall(const Call& call, const WaitLimit& limit) override {
    cpu_charge_.ThrottleThread();
    if (call.operation == Operation::kClaimTask) return ServeClaimTask(limit);
    if (call.operation == Operation::kCompleteTask) return ServeCompleteTask(call);
    if (call.operation == Operation::kFailTask) return ServeFailTask(call);
    if (call.operation == Operation::kEndChild) return ServeEndChild(call);
    if (call.operation == Operation::kFindFileAfterTask) return ServeFindFile(call);
    if (call.operation != Operation::kWaitTaskRedundant) return RejectCall();
    const absl::StatusOr<bool> is_redundant = worker_.WaitUntilRedundant(call.task_id, limit);
    if (!is_redundant.ok()) return SendStatus(is_redundant.status());
    return SendReply({.value = *is_redundant ? 1 : 0});
  }

  absl::Status ServeClaimTask(const WaitLimit& limit) {
    const absl::StatusOr<std::optional<TaskWorker::Task>> claim =
        worker_.ClaimTask(limit, child_id_);
    if (!claim.ok()) {
      cpu_charge_.ThrottleThread(/*is_polling=*/true);  // Each claim costs a frame of its own.
      return SendStatus(claim.status());
    }
    if (!claim->has_value()) return SendReply({.value = task_protocol::kNoTask});
    const TaskWorker::Task& task = **claim;
    absl::Status status = SendReply({.payload_bytes = static_cast<uint32_t>(task.input->GetSize()),
                                     .value = static_cast<int64_t>(task.id)},
                                    {}, task.input.get());
    if (!status.ok()) worker_.FailTask(task.id, RunFailure::kReturned, {}).IgnoreError();
    return status;
  }

  absl::Status ServeCompleteTask(const Call& call) {
    std::shared_ptr<Payload> output = worker_.AllocateOutput(call.task_id, call.size_bytes);
    FF_RETURN_IF_ERROR(ReceivePayload(*output));
    FF_RETURN_IF_ERROR(verify_clone_());
    return SendStatus(worker_.CompleteTask(call.task_id, std::move(output)));
  }

  absl::Status ServeFailTask(const Call& call) {
    static_assert(static_cast<int>(RunFailure::kCrashed) == FF_TASK_CRASHED &&
                  static_cast<int>(RunFailure::kFatal) == FF_TASK_FATAL);
    if (call.code > FF_TASK_FATAL || call.size_bytes > guest_protocol::kMaxErrorTextBytes) {
      return RejectCall();
    }
    std::string reason(call.size_bytes, '\0');
    FF_RETURN_IF_ERROR(ReceiveBytes(reason.data(), reason.size()));
    FF_RETURN_IF_ERROR(verify_clone_());
    return SendStatus(worker_.FailTask(call.task_id, static_cast<RunFailure>(call.code), reason));
  }

  absl::Status ServeEndChild(const Call& call) {
    task_protocol::ChildExit exit;
    if (call.size_bytes < sizeof exit || call.size_bytes > guest_protocol::kMaxErrorTextBytes) {
      return RejectCall();
    }
    std::string subject(call.size_bytes - sizeof exit, '\0');
    FF_RETURN_IF_ERROR(ReceiveBytes(&exit, sizeof exit));
    FF_RETURN_IF_ERROR(ReceiveBytes(subject.data(), subject.size()));
    const std::shared_ptr<CloneAttempt> attempt = attempt_.lock();
    if (attempt == nullptr || child_id_ != 0 || exit.pid <= 0) return RejectCall();
    FF_RETURN_IF_ERROR(verify_clone_());
    const auto outcome = EndTaskChild(*attempt, worker_, exit, subject, call.code != 0);
    return SendReply({.value = static_cast<int64_t>(outcome)});
  }

  absl::Status ServeFindFile(const Call& call) {
    const std::string path = worker_.FindFileAfterTask(call.task_id, [this] {
      const std::shared_ptr<CloneAttempt> attempt = attempt_.lock();
      if (attempt == nullptr) return std::string();
      return FindWrittenFile(attempt->GetProcess().GetView().layers).substr(0, PATH_MAX);
    });
    return SendReply({.payload_bytes = static_cast<uint32_t>(path.size())}, path);
  }

  TaskWorker& worker_;
  const std::function<absl::Status()> verify_clone_;
  CallCpuCharge cpu_charge_;
  const std::weak_ptr<CloneAttempt> attempt_;
  const pid_t child_id_;
};

}  // namespace

void ServeConsumerSession(GuestConnection& connection, std::weak_ptr<TaskQueue> queue) {
  ConsumerSession(connection, std::move(queue)).ServeCalls();
}

void ServeCloneSession(GuestConnection& connection, TaskWorker& worker,
                       std::function<absl::Status()> verify_clone,
                       std::weak_ptr<CloneCgroup> cgroup, std::weak_ptr<CloneAttempt> attempt,
                       pid_t child_id) {
  CloneSession(connection, worker, std::move(verify_clone), std::move(cgroup), std::move(attempt),
               child_id)
      .ServeCalls();
}

}  // namespace flockfork
