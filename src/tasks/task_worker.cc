#include "tasks/task_worker.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "cluster/guest_error.h"
#include "cluster/member/member_rules.h"
#include "protocol/task_class.h"
#include "rpc/channel_pool.h"
#include "store/fork_store.h"
#include "store/host_directory.h"
#include "store/host_registry.h"

namespace flockfork {
namespace {

constexpr uint64_t kMemoryLimitBytes = uint64_t{256} << 20;
// A prefetched task returns to the queue if it waits this long behind other tasks.
constexpr Duration kPrefetchTimeout = 100ms;
// While the clone has prefetched tasks, its outputs are sent in batches at this interval.
constexpr Duration kBatchInterval = 3ms;
constexpr Duration kReconnectInterval = 100ms;
// A host without a lease can be paused or partitioned, and then still has its queues.
constexpr Duration kQueueHostTimeout = 20s;
// Longer than the lease of a host that has stopped.
constexpr Duration kPartitionTimeout = 5s;

}  // namespace

TaskWorker::TaskWorker(const ClusterContext& context, const WorkerHello& hello)
    : context_(context),
      hello_(hello),
      store_(std::make_shared<PayloadStore>(context.admission, context.data_directory,
                                            kMemoryLimitBytes)) {}

void TaskWorker::ServeQueue(const proto::HostReference& host, int64_t revision,
                            const CloneActions& actions) {
  TimePoint last_contact_time = Clock::now();
  TimePoint partition_start_time = TimePoint::max();
  while (true) {
    const auto stream = TaskStream::Connect(context_.channels.GetTlsContext(), host, hello_);
    bool is_queue_lost = false;
    if (stream.ok()) {
      is_queue_lost = !ServeStream(**stream, actions);
      last_contact_time = Clock::now();
      partition_start_time = TimePoint::max();
    } else {
      const HostStatus status = context_.hosts.GetHostStatus(host, revision);
      const bool are_hosts_up = status == HostStatus::kUp && context_.registry.HasLease();
      partition_start_time =
          are_hosts_up ? std::min(partition_start_time, Clock::now()) : TimePoint::max();
      if (Clock::now() - kPartitionTimeout > partition_start_time) actions.on_partition();
      is_queue_lost =
          HasDaemonExited(status) || (status == HostStatus::kLeaseExpired &&
                                      Clock::now() > last_contact_time + kQueueHostTimeout);
      is_queue_host_lost_ = is_queue_lost && !HasDaemonExited(status) && hello_.queue_id != 0;
      spdlog::log(is_queue_lost ? spdlog::level::warn : spdlog::level::debug,
                  "fork_id={} cannot reach the task queue on host {} ({}): {}", hello_.fork_id,
                  host.name(), DescribeHostStatus(status), stream.status().ToString());
    }
    // The caller fails the clone of a standalone queue, which must not exit with status 0 first.
    if (is_queue_lost && hello_.queue_id != 0) return;
    std::optional<absl::Status> claim_status;
    if (is_queue_lost) {
      claim_status = ExplainMissingQueue(
          host, !stream.ok() || HasDaemonExited(context_.hosts.GetHostStatus(host, revision)));
    }
    const absl::MutexLock lock(&mutex_);
    if (claim_status) EndWork(*claim_status);
    if (changed_.WaitUntil(mutex_, Clock::now() + kReconnectInterval,
                           [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return has_ended_; })) {
      return;
    }
  }
}

// Only the parent's record shows that it has ended. It can also be alive behind a restarted daemon,
// or still be waiting for the reply to the fork's commit.
std::optional<absl::Status> TaskWorker::ExplainMissingQueue(const proto::HostReference& host,
                                                            bool is_daemon_lost) const {
  const auto state = context_.forks.ReadMember(hello_.fork_id, kParentId, GetStoreDeadline());
  if (state.ok() && state->IsCommitted()) {
    const proto::MemberRecord& parent = state->members[kParentId];
    if (parent.failure_reason().starts_with(absl::StrCat("host ", host.name(), " lost"))) {
      is_daemon_lost = true;
    } else if (parent.state() != proto::MemberRecord::RUNNING) {
      return absl::OkStatus();
    }
  }
  if (!is_daemon_lost) return std::nullopt;
  return MakeGuestError(
      EHOSTDOWN,
      absl::StrFormat("the parent's tasks were lost with flockforkd on host %s", host.name()));
}

bool TaskWorker::ServeStream(TaskStream& stream, const CloneActions& actions) {
  {
    const absl::MutexLock lock(&mutex_);
    if (has_ended_) return true;
    stream_ = &stream;
    // These have slot_count 0, so the queue assigns nothing before it knows them all.
    for (const auto& [task_id, task] : held_tasks_) {
      stream.SendFrame({.type = FrameType::kResume, .task_id = task_id});
    }
    SendFrame({FrameType::kDemand});
  }
  stream.ExchangeFrames(*this).IgnoreError();
  absl::ReleasableMutexLock lock(&mutex_);
  stream_ = nullptr;
  changed_.NotifyAll();
  unclaimed_tasks_.clear();
  const bool is_queue_abandoned = std::exchange(is_queue_abandoned_, false);
  if (!has_single_runs_ || held_tasks_.empty()) return !is_queue_abandoned;

  // The queue has ended, or starts the task elsewhere. Without has_ended_, a reconnection would
  // resume the run.
  const bool has_queue_ended = is_queue_abandoned || has_ended_;
  EndWork(MakeGuestError(ECANCELED, "this attempt has ended"));
  lock.Release();
  actions.kill_run(has_queue_ended);
  return !is_queue_abandoned;
}

std::shared_ptr<Payload> TaskWorker::AllocatePayload(const FrameHeader& header) {
  if (header.type != FrameType::kTask) return Payload::CreateDiscarding(header.payload_bytes);
  return store_->AllocatePayload(header.payload_bytes, /*is_required=*/true);
}

void TaskWorker::HandleFrame(const FrameHeader& header, std::shared_ptr<const Payload> payload) {
  const absl::MutexLock lock(&mutex_);
  if (has_ended_) return;
  const uint64_t task_id = header.task_id;
  if (header.type == FrameType::kTask && payload->IsStored()) {
    has_single_runs_ = (header.value & kSingleRunBit) != 0;
    unclaimed_tasks_.push_back(
        {task_id, std::move(payload), (header.value & kExclusiveRunBit) != 0, Clock::now()});
  } else if (header.type == FrameType::kTask) {
    EndWork(MakeNoSpaceError(context_.this_host.name(), "input", task_id, payload->GetSize()));
  } else if (header.type == FrameType::kCancel) {
    if (const auto held = held_tasks_.find(task_id); held != held_tasks_.end()) {
      held->second.is_redundant = true;
    } else if (std::erase_if(unclaimed_tasks_,
                             [&](const Task& task) { return task.id == task_id; }) > 0) {
      SendFailure(task_id, RunFailure::kReturned);
    }
  } else if (header.type == FrameType::kAbort) {
    if (const auto held = held_tasks_.find(task_id); held != held_tasks_.end()) {
      held->second.is_aborted = true;
    }
  } else if (header.type == FrameType::kEnd && header.value == 0) {
    is_queue_abandoned_ = true;
    unclaimed_tasks_.clear();
    // The queue takes the end of the stream for the end of a single run.
    if (!has_single_runs_ || held_tasks_.empty()) stream_->FinishSending();
  } else if (header.type == FrameType::kEnd) {
    EndWork(absl::OkStatus());
  } else if (header.type == FrameType::kRefusal) {
    EndWork(MakeGuestError(EPERM, "the task queue belongs to another user"));
  }
}

TimePoint TaskWorker::RunDueActions() {
  changed_.NotifyAll();
  const absl::MutexLock lock(&mutex_);
  TimePoint return_time = TimePoint::max();
  if (has_expired_claim_ && waiting_claim_count_ == 0 && !unclaimed_tasks_.empty()) {
    return_time = unclaimed_tasks_.front().arrival_time + repetition_timeout_;
  }
  if (Clock::now() >= return_time) {
    has_expired_claim_ = false;
    repetition_timeout_ *= 2;
  }
  const size_t claim_count = GetClaimCount();
  is_batching_ = unclaimed_tasks_.size() > claim_count;
  if (!is_batching_) return return_time;
  if (Clock::now() > unclaimed_tasks_[claim_count].arrival_time + kPrefetchTimeout) {
    for (; unclaimed_tasks_.size() > claim_count; unclaimed_tasks_.pop_back()) {
      SendFailure(unclaimed_tasks_.back().id, RunFailure::kReturned);
    }
  }
  return Clock::now() + kBatchInterval;
}

absl::StatusOr<std::optional<TaskWorker::Task>> TaskWorker::ClaimTask(const WaitLimit& limit,
                                                                      pid_t child_id) {
  const absl::MutexLock lock(&mutex_);
  ++waiting_claim_count_;
  has_output_after_last_claim_ = false;
  if (waiting_claim_count_ > unclaimed_tasks_.size()) SendFrame({FrameType::kDemand});
  const absl::Status status = limit.WaitUntil(
      changed_, mutex_,
      [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return has_ended_ || CanClaimTask(); });
  --waiting_claim_count_;
  has_expired_claim_ = !status.ok();
  FF_RETURN_IF_ERROR(AddContext(status, "no task is available"));
  FF_RETURN_IF_ERROR(claim_status_);
  if (has_ended_) return std::nullopt;

  Task task = std::move(unclaimed_tasks_.front());
  unclaimed_tasks_.pop_front();
  held_tasks_[task.id] = {Clock::now(), task.is_exclusive, child_id};
  ++total_claim_count_;
  return task;
}

void TaskWorker::StopClaims() {
  const absl::MutexLock lock(&mutex_);
  are_claims_stopped_ = true;
  for (const Task& task : std::exchange(unclaimed_tasks_, {})) {
    SendFailure(task.id, RunFailure::kReturned);
  }
  SendFrame({FrameType::kDemand});
}

void TaskWorker::ResumeClaims() {
  const absl::MutexLock lock(&mutex_);
  are_claims_stopped_ = false;
  SendFrame({FrameType::kDemand});
  changed_.NotifyAll();
}

bool TaskWorker::WaitUntilIdle(TimePoint deadline) {
  const absl::MutexLock lock(&mutex_);
  return changed_.WaitUntil(mutex_, deadline, [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return held_tasks_.empty();
  });
}

Duration TaskWorker::GetOldestTaskAge() {
  const absl::MutexLock lock(&mutex_);
  Duration age = 0s;
  for (const auto& [task_id, task] : held_tasks_) {
    age = std::max(age, Clock::now() - task.claim_time);
  }
  return age;
}

void TaskWorker::CloseStream() {
  constexpr Duration kReceiptTimeout = 500ms;
  const absl::MutexLock lock(&mutex_);
  if (stream_ != nullptr) stream_->FinishSending();
  changed_.WaitUntil(mutex_, Clock::now() + kReceiptTimeout,
                     [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return stream_ == nullptr; });
}

bool TaskWorker::CanClaimTask() const {
  if (unclaimed_tasks_.empty() || are_claims_stopped_) return false;
  return held_tasks_.empty() ||
         (!unclaimed_tasks_.front().is_exclusive && !held_tasks_.begin()->second.is_exclusive);
}

std::shared_ptr<Payload> TaskWorker::AllocateOutput(uint64_t task_id, uint64_t size_bytes) {
  absl::ReleasableMutexLock lock(&mutex_);
  const absl::StatusOr<HeldTask> task = FindHeldTask(task_id);
  lock.Release();
  if (!task.ok() || task->is_redundant) return Payload::CreateDiscarding(size_bytes);
  return store_->AllocatePayload(size_bytes, /*is_required=*/true);
}

absl::Status TaskWorker::CompleteTask(uint64_t task_id, std::shared_ptr<const Payload> output) {
  const absl::MutexLock lock(&mutex_);
  FF_ASSIGN_OR_RETURN(const HeldTask task, FindHeldTask(task_id));
  // The child is about to be killed, and must not begin another task.
  if (task.is_aborted) return MakeGuestError(ECANCELED, "the stalled task starts on another host");
  if (!task.is_redundant && !output->IsStored()) {
    held_tasks_[task_id].is_output_refused = true;
    return MakeNoSpaceError(context_.this_host.name(), "output", task_id, output->GetSize());
  }
  held_tasks_.erase(task_id);
  changed_.NotifyAll();
  if (task.is_redundant) {
    SendFailure(task_id, RunFailure::kReturned);
  } else {
    has_output_after_last_claim_ = true;
    SendFrame({.type = FrameType::kOutput,
               .task_id = task_id,
               .value = ToMicroseconds(Clock::now() - task.claim_time)},
              std::move(output));
  }
  return absl::OkStatus();
}

absl::Status TaskWorker::FailTask(uint64_t task_id, RunFailure failure, std::string_view reason) {
  const absl::MutexLock lock(&mutex_);
  FF_RETURN_IF_ERROR(FindHeldTask(task_id).status());
  held_tasks_.erase(task_id);
  changed_.NotifyAll();
  if (failure == RunFailure::kReturned && reason.starts_with(kHostFaultPrefix)) {
    reason = reason.substr(std::size(kHostFaultPrefix) - 1);
    has_host_fault_ = true;
  }
  SendFailure(task_id, failure, reason);
  return absl::OkStatus();
}

absl::StatusOr<bool> TaskWorker::WaitUntilRedundant(uint64_t task_id, const WaitLimit& limit) {
  const absl::MutexLock lock(&mutex_);
  FF_RETURN_IF_ERROR(limit.WaitUntil(changed_, mutex_, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return !held_tasks_.contains(task_id) || held_tasks_.at(task_id).is_redundant;
  }));
  if (is_queue_host_lost_) return MakeGuestError(EHOSTDOWN, "the task queue's host is lost");
  return held_tasks_.contains(task_id);
}

void TaskWorker::ReportStall(pid_t child_id) {
  const absl::MutexLock lock(&mutex_);
  for (const auto& [task_id, task] : held_tasks_) {
    // A process without a marker can belong to any child.
    const bool is_only_candidate = child_id == 0 && held_tasks_.size() == 1;
    if (task.child_id != 0 && task.child_id != child_id && !is_only_candidate) continue;
    SendFrame({.type = FrameType::kStall,
               .task_id = task_id,
               .value = task.child_id != 0 && !is_only_candidate ? 1 : 0});
    return;
  }
}

std::vector<pid_t> TaskWorker::ListAbortedChildren() {
  const absl::MutexLock lock(&mutex_);
  std::vector<pid_t> child_ids;
  for (const auto& [task_id, task] : held_tasks_) {
    if (task.is_aborted) child_ids.push_back(task.child_id);
  }
  return child_ids;
}

void TaskWorker::FailTasksOfChild(pid_t child_id, RunFailure failure, std::string_view subject,
                                  std::string_view crash_reason) {
  const absl::MutexLock lock(&mutex_);
  for (const auto& [task_id, task] : decltype(held_tasks_)(held_tasks_)) {
    if (task.child_id != child_id) continue;
    held_tasks_.erase(task_id);
    if (task.is_aborted || failure != RunFailure::kCrashed) {
      SendFailure(task_id, task.is_aborted ? RunFailure::kStalled : failure);
    } else {
      SendFailure(
          task_id, failure,
          DescribeCrash(subject.empty() ? absl::StrCat("task ", task_id) : subject, crash_reason));
    }
  }
  changed_.NotifyAll();
}

std::string TaskWorker::DescribeCrash(std::string_view subject,
                                      std::string_view crash_reason) const {
  return absl::StrFormat(
      "%s has crashed its process max_attempts=%d times; clone %d: %s; see `flockfork logs %s %d`",
      subject, hello_.max_attempts, hello_.clone_id, crash_reason, hello_.fork_id, hello_.clone_id);
}

// If the search is skipped or discarded, the task that has caused that makes another one.
std::string TaskWorker::FindFileAfterTask(uint64_t task_id,
                                          const std::function<std::string()>& find_file) {
  absl::ReleasableMutexLock lock(&mutex_);
  if (has_found_file_ || !held_tasks_.contains(task_id)) return "";
  held_tasks_[task_id].has_only_output_left = true;
  const auto is_running = [](const auto& entry) { return !entry.second.has_only_output_left; };
  if (std::ranges::any_of(held_tasks_, is_running)) return "";
  const uint64_t claim_count = total_claim_count_;
  lock.Release();
  std::string path = find_file();
  const absl::MutexLock result_lock(&mutex_);
  if (has_found_file_ || total_claim_count_ != claim_count) return "";
  has_found_file_ = !path.empty();
  return path;
}

bool TaskWorker::HasRefusedOutput() {
  const absl::MutexLock lock(&mutex_);
  return std::ranges::any_of(held_tasks_,
                             [](const auto& entry) { return entry.second.is_output_refused; });
}

bool TaskWorker::HandleCloneExit(const std::string& crash_reason) {
  const absl::MutexLock lock(&mutex_);
  if (has_host_fault_) held_tasks_.clear();
  const auto tasks = std::exchange(held_tasks_, {});
  const bool had_ended = std::exchange(has_ended_, true);
  for (const auto& [task_id, task] : tasks) {
    if (crash_reason.empty()) break;
    SendFailure(task_id, tasks.size() == 1 ? RunFailure::kCrashed : RunFailure::kSuspected,
                DescribeCrash(absl::StrCat("task ", task_id), crash_reason));
  }
  // The processes of a killed namespace outlive its init process for an instant.
  EndWork(had_ended ? absl::OkStatus() : MakeGuestError(ECANCELED, "this attempt has ended"));
  return !crash_reason.empty() && !tasks.empty();
}

void TaskWorker::WaitForLastOutputReceipt(TimePoint deadline) {
  const absl::MutexLock lock(&mutex_);
  changed_.WaitUntil(mutex_, deadline, [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return !has_output_after_last_claim_ || stream_ == nullptr;
  });
}

void TaskWorker::EndWork(const absl::Status& claim_status) {
  has_ended_ = true;
  claim_status_.Update(claim_status);
  unclaimed_tasks_.clear();
  for (auto& [task_id, task] : held_tasks_) task.is_redundant = true;
  if (stream_ != nullptr) stream_->FinishSending();
  changed_.NotifyAll();
}

absl::StatusOr<TaskWorker::HeldTask> TaskWorker::FindHeldTask(uint64_t task_id) const {
  if (const auto held = held_tasks_.find(task_id); held != held_tasks_.end()) return held->second;
  return MakeGuestError(EINVAL, absl::StrFormat("this attempt does not hold task_id=%d", task_id));
}

uint32_t TaskWorker::GetClaimCount() const {
  return has_ended_ || are_claims_stopped_
             ? 0
             : std::max(waiting_claim_count_, has_expired_claim_ ? 1U : 0U);
}

// Without a stream the frame is dropped: the queue repeats the runs of a broken stream.
void TaskWorker::SendFrame(FrameHeader header, std::shared_ptr<const Payload> payload) {
  header.slot_count = held_tasks_.size() + GetClaimCount();
  const bool is_deferred = is_batching_ && header.type == FrameType::kOutput &&
                           payload->GetSize() < Payload::kBlockBytes;
  if (stream_ != nullptr) stream_->SendFrame(header, std::move(payload), is_deferred);
}

void TaskWorker::SendFailure(uint64_t task_id, RunFailure failure, std::string_view reason) {
  const std::shared_ptr<Payload> payload = store_->CopyPayload(reason, /*is_required=*/true);
  SendFrame({.type = FrameType::kFailure, .task_id = task_id, .value = static_cast<int>(failure)},
            payload->IsStored() ? payload : nullptr);
}

}  // namespace flockfork
