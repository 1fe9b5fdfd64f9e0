#include "tasks/task_queue.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "cluster/guest_error.h"
#include "cluster/member/receive_deadlock.h"
#include "tasks/timeline/timeline_recorder.h"

namespace flockfork {
namespace {

constexpr size_t kMaxUnfinishedCount = 65536;
constexpr uint64_t kDefaultMaxInputBytes = uint64_t{256} << 20;
constexpr uint64_t kOutputMemoryBytes = uint64_t{64} << 20;
// These bound how late a submitter learns of an error.
constexpr uint64_t kMaxCreditTaskCount = 256;
constexpr uint64_t kMaxCreditBytes = 1 << 20;
// By this time, the clones have stopped waiting for an isolated host.
constexpr Duration kIsolationTimeout = 30s;
// A clone that has committed its result can stay connected without ever claiming again.
constexpr Duration kInactivityTimeout = 3s;
// Without a coordinator, nothing would replace a dismissed worker.
constexpr Duration kContentionLifetime = 2s;

static_assert(static_cast<int>(RunOutcome::kRedundant) == proto::TaskTimeline::REDUNDANT &&
              static_cast<int>(RunOutcome::kLost) == proto::TaskTimeline::LOST &&
              static_cast<int>(RunOutcome::kCrashed) == proto::TaskTimeline::CRASHED);

uint64_t GetWindowBytes(const ff_task_queue_options& options, bool is_standalone) {
  if (options.ordered_window_bytes != 0) return options.ordered_window_bytes;
  return is_standalone ? 2 * TaskScheduler::kMaxReadyBytes : 0;
}

}  // namespace

class TaskQueue::WorkerHandler : public TaskStream::Handler {
 public:
  WorkerHandler(TaskQueue& queue, WorkerId worker_id) : queue_(queue), worker_id_(worker_id) {}

  std::shared_ptr<Payload> AllocatePayload(const FrameHeader& header) override {
    incoming_payload_ = queue_.AllocateOutput(header);
    return incoming_payload_;
  }
  void HandleFrame(const FrameHeader& header, std::shared_ptr<const Payload> payload) override {
    incoming_payload_.reset();
    completed_bytes_ += payload->GetSize();
    queue_.HandleFrame(worker_id_, header, std::move(payload));
    has_new_frames_ = true;
  }
  TimePoint RunDueActions() override {
    RecordTransfer();
    if (std::exchange(has_new_frames_, false)) {
      queue_.RunDueActions();
      queue_.changed_.NotifyAll();
    }
    return TimePoint::max();
  }

 private:
  void RecordTransfer() {
    const bool is_sending = incoming_payload_ != nullptr;
    const uint64_t total_bytes =
        completed_bytes_ + (is_sending ? incoming_payload_->GetWrittenBytes() : 0);
    const uint64_t new_bytes = total_bytes - std::exchange(recorded_bytes_, total_bytes);
    if (new_bytes == 0) return;
    const absl::MutexLock lock(&queue_.mutex_);
    if (!queue_.workers_.contains(worker_id_)) return;
    queue_.scheduler_.RecordTransfer(worker_id_, new_bytes, is_sending);
    // The outputs of a clone can arrive long after its exit.
    TimePoint& inactive_since = queue_.workers_.at(worker_id_).inactive_since;
    inactive_since = is_sending ? TimePoint::max() : std::max(inactive_since, Clock::now());
  }

  TaskQueue& queue_;
  const WorkerId worker_id_;
  std::shared_ptr<Payload> incoming_payload_;
  uint64_t completed_bytes_ = 0;
  uint64_t recorded_bytes_ = 0;
  bool has_new_frames_ = true;
};

TaskQueue::TaskQueue(const ClusterContext& context, TimelineRecorder& recorder,
                     const ff_task_queue_options& options, bool is_standalone,
                     proto::TaskOwner owner)
    : context_(context),
      recorder_(recorder),
      owner_(std::move(owner)),
      max_input_bytes_(options.max_input_bytes != 0 ? options.max_input_bytes
                                                    : kDefaultMaxInputBytes),
      flags_(options.flags),
      input_store_(std::make_shared<PayloadStore>(context.admission, context.data_directory,
                                                  max_input_bytes_)),
      output_store_(std::make_shared<PayloadStore>(
          context.admission, context.data_directory,
          std::max(GetWindowBytes(options, is_standalone), kOutputMemoryBytes))),
      scheduler_(*this, GetWindowBytes(options, is_standalone),
                 /*repeats_slow_runs=*/!HasSingleRuns()),
      outputs_(output_store_, /*is_ordered=*/options.ordered_window_bytes != 0),
      retains_workers_(is_standalone) {}

absl::Status TaskQueue::AcquireSubmitterRole(const WaitLimit& limit) {
  const absl::MutexLock lock(&mutex_);
  FF_RETURN_IF_ERROR(limit.WaitUntil(
      changed_, mutex_, [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return !has_submitter_; }));
  has_submitter_ = true;
  return absl::OkStatus();
}

void TaskQueue::ReleaseSubmitterRole() {
  const absl::MutexLock lock(&mutex_);
  has_submitter_ = false;
  changed_.NotifyAll();
}

absl::StatusOr<task_protocol::Credit> TaskQueue::WaitForCredit(uint64_t input_bytes,
                                                               const WaitLimit& limit) {
  const absl::MutexLock lock(&mutex_);
  if (scheduler_.IsClosed()) return MakeGuestError(EPIPE, "ff_close_tasks has been called");
  UpdateWorkers();
  bool is_disk_full = false;
  const auto has_credit = [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    outputs_.RecheckStorage();
    const bool has_space = input_store_->HasSpace(input_bytes) ||
                           (inputs_.empty() && input_bytes <= PayloadStore::kMaxForcedBytes);
    is_disk_full = outputs_.GetBacklog().is_storage_full || (!has_space && inputs_.empty());
    return is_disk_full || (has_space && !IsInputFull());
  };
  bool was_deadlocked = false;  // One sample of the threads is not atomic.
  const auto break_deadlock = [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const bool is_deadlocked = limit.deadline == TimePoint::max() && IsSubmitterDeadlocked();
    if (!std::exchange(was_deadlocked, is_deadlocked) || !is_deadlocked) return;
    is_backlog_unlimited_ = true;
    UpdateWorkers();
  };
  FF_RETURN_IF_ERROR(WaitForProgress(limit, has_credit, break_deadlock));
  if (is_disk_full) return MakeFullDiskError();
  return task_protocol::Credit{
      scheduler_.GetNextTaskId(),
      std::min(kMaxCreditTaskCount, kMaxUnfinishedCount - inputs_.size()),
      std::max(input_bytes, std::min(kMaxCreditBytes, GetInputLimit() - input_bytes_))};
}

bool TaskQueue::IsSubmitterDeadlocked() {
  if (owner_.pid() == 0 || !scheduler_.IsBlockedByConsumer(GetLimitedBacklog())) return false;
  mutex_.Unlock();
  const bool may_receive = HasSeveralActiveThreads(owner_.pid());
  mutex_.Lock();
  return !may_receive;
}

OutputBacklog TaskQueue::GetLimitedBacklog() const {
  OutputBacklog backlog = outputs_.GetBacklog();
  if (is_backlog_unlimited_ && !backlog.is_storage_full) backlog.ready_bytes = 0;
  return backlog;
}

absl::Status TaskQueue::MakeFullDiskError() const {
  return MakeGuestError(
      ENOSPC, absl::StrFormat("host %s has no space for tasks above min_free_disk_mib; receive "
                              "outputs, or free space in its data_directory",
                              context_.this_host.name()));
}

void TaskQueue::AddTask(std::shared_ptr<const Payload> input, TaskClass task_class) {
  const absl::MutexLock lock(&mutex_);
  if (input->IsStored()) {
    input_bytes_ += input->GetSize();
    const uint64_t task_id = scheduler_.AddTask(input->GetSize(), task_class);
    inputs_.emplace(task_id, std::move(input));
  } else {
    SetEndReason(MakeNoSpaceError(context_.this_host.name(), "input", scheduler_.GetNextTaskId(),
                                  input->GetSize()));
  }
}

void TaskQueue::CloseTasks() {
  const absl::MutexLock lock(&mutex_);
  if (AreAllOutputsTaken()) awaits_confirmation_ = false;
  if (end_reason_.ok() && std::exchange(is_outcome_deferred_, false)) completion_event_.Notify();
  scheduler_.CloseTasks();
  UpdateWorkers();
  changed_.NotifyAll();
}

void TaskQueue::DeferOutcome() {
  const absl::MutexLock lock(&mutex_);
  if (!AreAllOutputsTaken() || !std::exchange(awaits_confirmation_, false)) return;
  is_outcome_deferred_ = true;
  UpdateWorkers();
  changed_.NotifyAll();
}

void TaskQueue::EndRuns() {
  const absl::MutexLock lock(&mutex_);
  if (inputs_.empty()) return;
  SetEndReason(MakeGuestError(EINVAL, "the task queue is closed"));
  UpdateWorkers();
  changed_.WaitUntil(
      mutex_, Clock::now() + kRunExitTimeout,
      [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return exiting_worker_ids_.empty(); });
}

absl::StatusOr<OutputBatch> TaskQueue::TakeOutputs(const WaitLimit& limit) {
  const absl::MutexLock lock(&mutex_);
  FF_RETURN_IF_ERROR(WaitForProgress(limit, [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return outputs_.GetBacklog().ready_bytes > 0 || AreAllOutputsTaken();
  }));
  if (AreAllOutputsTaken()) return OutputBatch{};
  OutputBatch batch = outputs_.TakeBatch();
  is_backlog_unlimited_ = false;
  UpdateWorkers();
  return batch;
}

// Reads etcd only while tasks wait and no worker is active.
absl::Status TaskQueue::WaitForProgress(const WaitLimit& limit,
                                        const std::function<bool()>& predicate,
                                        const std::function<void()>& on_stall) {
  const auto is_done = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return !end_reason_.ok() || predicate();
  };
  while (!changed_.WaitUntil(mutex_, limit.GetNextCheckTime(), is_done)) {
    on_stall();
    if (!HasActiveWorker() && !inputs_.empty() && !fork_ids_.empty()) {
      const std::set<std::string> fork_ids = fork_ids_;
      mutex_.Unlock();
      const absl::StatusOr<bool> has_clone = liveness_.CheckForks(fork_ids);
      mutex_.Lock();
      if (is_done()) break;
      if (HasActiveWorker() || fork_ids != fork_ids_) continue;
      if (!has_clone.ok() && !last_return_reason_.empty()) {
        return MakeGuestError(GetGuestErrorNumber(has_clone.status()),
                              absl::StrCat("a clone returned its task: ", last_return_reason_, "; ",
                                           has_clone.status().message()));
      }
      FF_RETURN_IF_ERROR(has_clone.status());
      isolation_deadline_ = *has_clone || !workers_.empty()
                                ? TimePoint::max()
                                : std::min(isolation_deadline_, Clock::now() + kIsolationTimeout);
      if (Clock::now() > isolation_deadline_ && (flags_ & task_protocol::kWaitForStoreFlag) == 0) {
        return MakeGuestError(
            EHOSTDOWN,
            absl::StrFormat("the submitting host has reached neither a clone nor etcd for %d s",
                            kIsolationTimeout / 1s));
      }
    }
    FF_RETURN_IF_ERROR(AddContext(limit.CheckLimit(),
                                  absl::StrFormat("%d tasks with %d bytes of input are unfinished",
                                                  inputs_.size(), input_bytes_)));
  }
  return end_reason_;
}

void TaskQueue::ServeWorker(const WorkerHello& hello, TaskStream& stream) {
  absl::ReleasableMutexLock start_lock(&mutex_);
  const WorkerId worker_id = scheduler_.AddWorker(hello.max_attempts);
  workers_.emplace(worker_id, Worker{hello, stream});
  fork_ids_.insert(hello.fork_id);
  dismissed_clone_ids_.erase(hello.clone_id);
  isolation_deadline_ = TimePoint::max();
  start_lock.Release();

  WorkerHandler handler(*this, worker_id);
  const absl::Status reason = stream.ExchangeFrames(handler);
  spdlog::debug("fork_id={} clone_id={} left its task queue: {}", hello.fork_id, hello.clone_id,
                reason.ToString());

  const absl::MutexLock lock(&mutex_);
  if (workers_.contains(worker_id)) RemoveWorker(worker_id);
  exiting_worker_ids_.erase(worker_id);
  UpdateWorkers();
  changed_.NotifyAll();
}

void TaskQueue::RemoveWorker(WorkerId worker_id) {
  scheduler_.RemoveWorker(worker_id);
  workers_.erase(worker_id);
}

std::shared_ptr<Payload> TaskQueue::AllocateOutput(const FrameHeader& header) {
  if (header.type != FrameType::kOutput && header.type != FrameType::kFailure) {
    return Payload::CreateDiscarding(header.payload_bytes);
  }
  absl::ReleasableMutexLock lock(&mutex_);
  if (!scheduler_.IsUnfinished(header.task_id)) {
    return Payload::CreateDiscarding(header.payload_bytes);
  }
  // With a full disk, the consumer still gets one output at a time.
  const bool is_required =
      header.type == FrameType::kFailure || (header.task_id == scheduler_.GetFirstUnfinishedId() &&
                                             outputs_.GetBacklog().ready_bytes == 0);
  lock.Release();
  std::shared_ptr<Payload> payload =
      output_store_->AllocatePayload(header.payload_bytes, is_required);
  if (is_required && !payload->IsStored()) {
    EndQueue(MakeNoSpaceError(context_.this_host.name(), "output", header.task_id,
                              header.payload_bytes));
  }
  return payload;
}

void TaskQueue::HandleFrame(WorkerId worker_id, const FrameHeader& header,
                            std::shared_ptr<const Payload> payload) {
  const absl::MutexLock lock(&mutex_);
  if (header.type == FrameType::kKeepalive || !workers_.contains(worker_id)) return;
  scheduler_.SetSlotCount(worker_id, header.slot_count);
  TimePoint& inactive_since = workers_.at(worker_id).inactive_since;
  inactive_since =
      header.slot_count > 0 ? TimePoint::max() : std::min(inactive_since, Clock::now());
  if (header.type == FrameType::kResume)
    scheduler_.ResumeRun(worker_id, header.task_id, Clock::now());
  if (header.type == FrameType::kStall && HasSingleRuns()) {
    EndStalledRun(worker_id, header.task_id, /*has_own_process=*/header.value == 1);
  }
  // With several workers, the others repeat the runs of a stalled one.
  if (header.type == FrameType::kStall && workers_.size() == 1 && CanReplaceWorkers()) {
    stalled_clone_id_ = workers_.at(worker_id).hello.clone_id;
    needs_successor_ = true;
  }
  if (header.type != FrameType::kOutput && header.type != FrameType::kFailure) return;

  workers_.at(worker_id).aborted_task_ids.erase(header.task_id);
  std::optional<TaskScheduler::FinalRun> run;
  if (!payload->IsStored()) {
    if (scheduler_.IsUnfinished(header.task_id)) outputs_.RecordStorageFull(payload->GetSize());
    scheduler_.FailRun(worker_id, header.task_id, RunFailure::kReturned);
  } else if (header.type == FrameType::kFailure) {
    const auto failure = static_cast<RunFailure>(header.value);
    run = scheduler_.FailRun(worker_id, header.task_id, failure);
    if (failure == RunFailure::kReturned && payload->GetSize() > 0) {
      last_return_reason_.clear();
      payload->AppendTo(last_return_reason_).IgnoreError();
    }
  } else {
    run = scheduler_.CompleteRun(worker_id, header.task_id, std::chrono::microseconds(header.value),
                                 payload->GetSize(), Clock::now());
  }
  if (!run) return;
  FinishTask(worker_id, header, *run, std::move(payload));
  if (header.type == FrameType::kOutput) DismissStalledClone(workers_.at(worker_id).hello.clone_id);
}

// The worker kills the run and then fails it or ends its stream, so that the idle worker gets the
// task. The latter also moves the clone off that host. A second stall shows that the call is slow
// on any host.
void TaskQueue::EndStalledRun(WorkerId worker_id, uint64_t task_id, bool has_own_process) {
  Worker& stalled = workers_.at(worker_id);
  bool has_idle_host = false;
  for (const auto& [other_id, other] : workers_) {
    has_idle_host |= scheduler_.IsWaitingForTask(other_id) &&
                     std::string_view(other.hello.host_name) != stalled.hello.host_name;
  }
  if (!has_idle_host || !stalled_task_ids_.insert(task_id).second) return;
  spdlog::warn("fork_id={} task_id={} is blocked in a file system of host {}, and starts elsewhere",
               stalled.hello.fork_id, task_id, stalled.hello.host_name);
  stalled.aborted_task_ids.insert(task_id);
  if (has_own_process && scheduler_.CountRuns(worker_id) > stalled.aborted_task_ids.size()) {
    stalled.stream.SendFrame({.type = FrameType::kAbort, .task_id = task_id});
  } else {
    stalled.stream.FinishSending();
  }
}

bool TaskQueue::CanReplaceWorkers() const {
  return can_replace_clones_ && fork_ids_.size() == 1 && !HasSingleRuns() &&
         (flags_ & FF_TASK_QUEUE_KEEP_IDLE_CLONES) == 0;
}

// Only another clone's output shows that the file server itself does not hang. The ID outlasts the
// stall, because the successor may already be starting.
void TaskQueue::DismissStalledClone(uint32_t clone_id) {
  needs_successor_ = false;
  if (stalled_clone_id_.value_or(clone_id) == clone_id || !CanReplaceWorkers()) return;
  const auto stalled = std::ranges::find_if(workers_, [id = *stalled_clone_id_](const auto& entry) {
    return entry.second.hello.clone_id == id;
  });
  if (stalled == workers_.end() || HasSeveralStreams(stalled->second.hello)) return;
  dismissed_clone_ids_.insert(*std::exchange(stalled_clone_id_, std::nullopt));
  DismissWorker(stalled->first, /*has_succeeded=*/true);
}

void TaskQueue::FinishTask(WorkerId worker_id, const FrameHeader& header,
                           TaskScheduler::FinalRun run, std::shared_ptr<const Payload> payload) {
  input_bytes_ -= inputs_.at(header.task_id)->GetSize();
  inputs_.erase(header.task_id);

  const WorkerHello& hello = workers_.at(worker_id).hello;
  const bool is_cancelled = header.type == FrameType::kFailure;
  // An owner that confirms its outputs has accepted the cancellation.
  has_cancelled_task_ |= is_cancelled && !RequiresConfirmation();
  const int64_t now_unix_us = GetUnixMicroseconds();
  task_protocol::OutputHeader output{
      .task_id = header.task_id,
      .size_bytes = static_cast<uint32_t>(payload->GetSize()),
      .is_cancelled = is_cancelled ? 1U : 0U,
      .run = {.clone_id = hello.clone_id,
              .run_count = run.run_count,
              .assigned_unix_us = now_unix_us - ToMicroseconds(Clock::now() - run.start_time),
              .finished_unix_us = now_unix_us,
              .execution_us = is_cancelled ? 0 : header.value}};
  std::ranges::copy(hello.host_name, output.run.host_name);
  const absl::Status status =
      outputs_.AddOutput(output, std::move(payload), scheduler_.GetFirstUnfinishedId());
  if (!status.ok()) SetEndReason(status);
}

TimePoint TaskQueue::RunDueActions() {
  const absl::MutexLock lock(&mutex_);
  outputs_.RecheckStorage();
  return UpdateWorkers();
}

TimePoint TaskQueue::UpdateWorkers() {
  if (AreAllTasksFinished() && !std::exchange(has_announced_last_task_, true))
    completion_event_.Notify();
  if (retains_workers_ && end_reason_.ok() && AreOutputsConfirmed()) {
    completion_event_.Notify();
    return TimePoint::max();
  }
  if (!end_reason_.ok() || AreOutputsConfirmed()) {
    while (!workers_.empty()) DismissWorker(workers_.begin()->first, AreOutputsConfirmed());
    return TimePoint::max();
  }
  const TimePoint now = Clock::now();
  const bool is_pool_contended = now < contention_expiry_time_;
  scheduler_.SetPoolContended(is_pool_contended);
  const TimePoint next_time = scheduler_.StartRuns(GetLimitedBacklog(), now);
  if (!is_pool_contended || (flags_ & FF_TASK_QUEUE_KEEP_IDLE_CLONES) != 0) return next_time;
  for (const WorkerId worker_id : scheduler_.SelectSurplusWorkers(now)) {
    // The stream of a lost attempt lingers, and must not make its successor look redundant.
    if (HasSeveralStreams(workers_.at(worker_id).hello)) continue;
    dismissed_clone_ids_.insert(workers_.at(worker_id).hello.clone_id);
    DismissWorker(worker_id, /*has_succeeded=*/true);
  }
  return next_time;
}

void TaskQueue::DismissWorker(WorkerId worker_id, bool has_succeeded) {
  TaskStream& stream = workers_.at(worker_id).stream;
  stream.SendFrame({.type = FrameType::kEnd, .value = has_succeeded ? 1 : 0});
  stream.FinishSending();
  if (scheduler_.HasRuns(worker_id)) exiting_worker_ids_.insert(worker_id);
  RemoveWorker(worker_id);
}

proto::TaskDemand TaskQueue::ReadDemand(const proto::ReadTaskDemandRequest& request) {
  const absl::MutexLock lock(&mutex_);
  const TimePoint now = Clock::now();
  // The workers of another fork might not be replaceable.
  const auto is_of_this_fork = [&](const auto& entry) {
    return entry.second.hello.fork_id == request.header().fork_id();
  };
  const bool may_dismiss =
      request.is_pool_contended() && std::ranges::all_of(workers_, is_of_this_fork);
  contention_expiry_time_ = may_dismiss ? now + kContentionLifetime : TimePoint();
  can_replace_clones_ = request.can_replace_clones();
  UpdateWorkers();
  proto::TaskDemand demand;
  demand.set_has_ended(!end_reason_.ok() || (AreOutputsConfirmed() && !retains_workers_));
  demand.set_useful_clone_count(scheduler_.CountUsefulWorkers(
      GetLimitedBacklog(), !scheduler_.IsClosed() && IsInputFull(), now));
  demand.set_dismissed_clone_count(dismissed_clone_ids_.size());
  demand.set_has_stalled_clone(needs_successor_);
  demand.set_may_have_idle_clones(scheduler_.MayHaveIdleWorkers());
  return demand;
}

void TaskQueue::StartRun(WorkerId worker_id, uint64_t task_id, bool is_exclusive) {
  const int64_t bits =
      (is_exclusive ? kExclusiveRunBit : 0) | (HasSingleRuns() ? kSingleRunBit : 0);
  workers_.at(worker_id).stream.SendFrame(
      {.type = FrameType::kTask, .task_id = task_id, .value = bits}, inputs_.at(task_id));
}

void TaskQueue::CancelRun(WorkerId worker_id, uint64_t task_id) {
  workers_.at(worker_id).stream.SendFrame({.type = FrameType::kCancel, .task_id = task_id});
}

void TaskQueue::RecordRun(WorkerId worker_id, uint64_t task_id, const TaskRun& run,
                          RunOutcome outcome) {
  if (outcome == RunOutcome::kReturned) return;
  const WorkerHello& hello = workers_.at(worker_id).hello;
  const int64_t now_unix_us = GetUnixMicroseconds();
  recorder_.RecordRun(hello.fork_id,
                      {.host_name = hello.host_name,
                       .task_id = task_id,
                       .start_unix_us = now_unix_us - ToMicroseconds(Clock::now() - run.start_time),
                       .end_unix_us = now_unix_us,
                       .outcome = static_cast<proto::TaskTimeline::Outcome>(outcome),
                       .is_repeat = run.is_repeat});
}

bool TaskQueue::AttachFork(const std::string& fork_id) {
  const absl::MutexLock lock(&mutex_);
  fork_ids_.insert(fork_id);
  return end_reason_.ok();
}

std::set<std::string> TaskQueue::GetForkIds() const {
  const absl::MutexLock lock(&mutex_);
  return fork_ids_;
}

void TaskQueue::EndQueue(const absl::Status& reason) {
  const absl::MutexLock lock(&mutex_);
  SetEndReason(reason);
  UpdateWorkers();
}

void TaskQueue::SetEndReason(const absl::Status& reason) {
  end_reason_.Update(reason);
  changed_.NotifyAll();
}

bool TaskQueue::IsComplete() const {
  const absl::MutexLock lock(&mutex_);
  return AreOutputsConfirmed();
}

bool TaskQueue::AwaitsCompletion() const {
  const absl::MutexLock lock(&mutex_);
  return AreAllTasksFinished() && !has_cancelled_task_ && !AreOutputsConfirmed() &&
         end_reason_.ok();
}

proto::ForkRecord::TaskOutcome TaskQueue::GetOutcome() const {
  const absl::MutexLock lock(&mutex_);
  if (is_outcome_deferred_)
    return end_reason_.ok() ? proto::ForkRecord::AWAITING_OWNER : proto::ForkRecord::OWNER_FAILED;
  return has_cancelled_task_ ? proto::ForkRecord::TASK_CANCELLED
                             : proto::ForkRecord::TASKS_COMPLETE;
}

void TaskQueue::ReleaseWorkers() {
  const absl::MutexLock lock(&mutex_);
  retains_workers_ = false;
  UpdateWorkers();
}

bool TaskQueue::RetainsWorkers() const {
  const absl::MutexLock lock(&mutex_);
  return retains_workers_;
}

bool TaskQueue::HasActiveWorker() const {
  return std::ranges::any_of(workers_,
                             [cutoff = Clock::now() - kInactivityTimeout](const auto& entry) {
                               return entry.second.inactive_since > cutoff;
                             });
}

bool TaskQueue::HasSeveralStreams(const WorkerHello& clone) const {
  const auto is_same_clone = [&](const auto& entry) {
    const WorkerHello& other = entry.second.hello;
    return other.clone_id == clone.clone_id && std::string_view(other.fork_id) == clone.fork_id;
  };
  return std::ranges::count_if(workers_, is_same_clone) > 1;
}

uint64_t TaskQueue::GetInputLimit() const {
  if ((flags_ & FF_TASK_QUEUE_INPUT_LIMIT_PER_CLONE) == 0) return max_input_bytes_;
  if (workers_.empty()) return max_input_bytes_ / 4 + 1;
  return workers_.size() * std::min(max_input_bytes_, UINT64_MAX / workers_.size());
}

bool TaskQueue::IsInputFull() const {
  return inputs_.size() >= kMaxUnfinishedCount || input_bytes_ >= GetInputLimit();
}

bool TaskQueue::AreAllOutputsTaken() const {
  return AreAllTasksFinished() && outputs_.GetBacklog().ready_bytes == 0;
}

}  // namespace flockfork
