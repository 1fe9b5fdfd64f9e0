#include "tasks/task_service.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/random.h"
#include "base/thread_start.h"
#include "cluster/container_id.h"
#include "cluster/guest_error.h"
#include "cluster/host/release_markers.h"
#include "protocol/release_marker.h"
#include "rpc/channel_pool.h"
#include "tasks/stall_monitor.h"
#include "tasks/task_queue.h"
#include "tasks/task_worker.h"
#include "tasks/timeline/timeline_recorder.h"

namespace flockfork {
namespace {

constexpr int kMaxStandaloneQueuesPerUser = 1024;
// Later attempts count against max_attempts, since an output may fit on no host.
constexpr uint32_t kMaxNoSpaceAttempt = 4;
constexpr Duration kOwnerCheckInterval = 100ms;
// How long the clones of a complete standalone queue can take to exit by themselves.
constexpr Duration kExitTimeout = 2s;
constexpr Duration kOutputReceiptTimeout = 5s;

absl::Status MakeQueueLostError(int error_number = ECONNRESET) {
  return MakeGuestError(error_number,
                        "flockforkd has restarted on this host, which ends its task queues");
}

}  // namespace

absl::StatusOr<ff_task_queue_address> TaskService::OpenStandaloneQueue(
    const GuestProcess& owner, const ff_task_queue_options& options) {
  FF_ASSIGN_OR_RETURN(const std::string container_id, ReadContainerId(table_, owner));
  ff_task_queue_address address{};
  absl::SNPrintF(address.host_name, sizeof address.host_name, "%s", context_.this_host.name());
  proto::TaskOwner task_owner;
  *task_owner.mutable_host() = context_.this_host;
  task_owner.set_pid(owner.pid);
  task_owner.set_is_in_container(!container_id.empty());
  if ((options.flags & task_protocol::kAwaitConfirmationFlag) != 0)
    task_owner.set_start_id(owner.ReadStartId().value_or(""));
  auto queue = std::make_shared<TaskQueue>(context_, recorder_, options, /*is_standalone=*/true,
                                           std::move(task_owner));

  const absl::MutexLock lock(&mutex_);
  const auto has_same_user = [&](const auto& entry) { return entry.second.owner.uid == owner.uid; };
  if (std::ranges::count_if(standalone_queues_, has_same_user) == kMaxStandaloneQueuesPerUser) {
    return MakeGuestError(EAGAIN, absl::StrFormat("user %d has the limit of %d task queues open",
                                                  owner.uid, kMaxStandaloneQueuesPerUser));
  }
  do {
    address.queue_id = GenerateRandom<uint64_t>() | 1;  // 0 means no queue.
  } while (!standalone_queues_.emplace(address.queue_id, StandaloneQueue{owner, queue}).second);
  std::thread([this, queue, owner, queue_id = address.queue_id]() mutable {
    bool is_complete = false;
    TimePoint exit_deadline = TimePoint::max();
    std::set<std::string> released_fork_ids;
    bool has_recorded_last_task = false;
    auto recorded_outcome = proto::ForkRecord::NO_TASK_OUTCOME;
    const auto record_outcomes = [&] {
      for (const std::string& fork_id : queue->GetForkIds()) {
        while (!RecordOutcome(*queue, fork_id).ok())
          std::this_thread::sleep_for(kOwnerCheckInterval);
      }
    };
    RunQueue(*queue, [&] {
      if (!has_recorded_last_task && queue->AwaitsCompletion()) {
        has_recorded_last_task = std::ranges::all_of(queue->GetForkIds(), [&](const auto& fork_id) {
          return RecordOutcome(*queue, fork_id).ok();
        });
      }
      const bool is_owner_present = owner.CheckIsRunning().ok() && FindStandaloneEntry(queue_id);
      if (queue->IsComplete() && recorded_outcome != queue->GetOutcome()) {
        recorded_outcome = queue->GetOutcome();
        is_complete = true;
        record_outcomes();
        queue->ReleaseWorkers();
        released_fork_ids = queue->GetForkIds();
        exit_deadline = Clock::now() + 3 * kExitTimeout;
      }
      // A clone that has never claimed has no worker that would end it.
      if (Clock::now() >= exit_deadline) {
        for (const std::string& id : std::exchange(released_fork_ids, {})) KillRunningClones(id);
      }
      return is_owner_present;
    });
    CloseStandaloneQueue(queue_id);
    // Connected workers end their clones earlier, and can end them as succeeded.
    const TimePoint kill_time = Clock::now() + (is_complete ? 2 * kExitTimeout : 0s);
    if (is_complete) record_outcomes();  // A fork can have been attached after the last task.
    const std::set<std::string> fork_ids = queue->GetForkIds();
    queue.reset();
    std::this_thread::sleep_until(kill_time);
    for (const std::string& fork_id : fork_ids) {
      KillRunningClones(fork_id);
      // Without a running clone, a delayed write of TASKS_FINISHED has no effect.
      while (absl::IsUnavailable(
          context_.forks.UpdateRecord(fork_id, AbandonTaskOutcome, GetStoreDeadline()).status()))
        std::this_thread::sleep_for(kOwnerCheckInterval);
      ReleaseMarkers(context_.config).RemoveMarker(fork_id + kConfirmationMarkerSuffix);
    }
    const absl::MutexLock end_lock(&mutex_);
    closed_queues_.erase({owner.uid, queue_id});
  }).detach();
  return address;
}

void TaskService::CloseStandaloneQueue(uint64_t queue_id) {
  const absl::MutexLock lock(&mutex_);
  const auto entry = standalone_queues_.extract(queue_id);
  if (!entry || !entry.mapped().queue->IsComplete()) return;
  closed_queues_[{entry.mapped().owner.uid, queue_id}] = entry.mapped().queue;
}

absl::Status TaskService::RecordOutcomes(const std::string& fork_id) {
  std::vector<std::shared_ptr<TaskQueue>> queues;
  {
    const absl::MutexLock lock(&mutex_);
    for (const auto& [queue_id, entry] : standalone_queues_) queues.push_back(entry.queue);
    for (const auto& [queue_id, queue] : closed_queues_) queues.push_back(queue.lock());
  }
  for (const std::shared_ptr<TaskQueue>& queue : queues) {
    if (queue && queue->IsComplete() && queue->GetForkIds().contains(fork_id))
      FF_RETURN_IF_ERROR(RecordOutcome(*queue, fork_id));
  }
  return absl::OkStatus();
}

std::optional<TaskService::StandaloneQueue> TaskService::FindStandaloneEntry(uint64_t queue_id) {
  const absl::MutexLock lock(&mutex_);
  const auto entry = standalone_queues_.find(queue_id);
  return entry != standalone_queues_.end() ? std::optional(entry->second) : std::nullopt;
}

absl::StatusOr<std::shared_ptr<TaskQueue>> TaskService::FindStandaloneQueue(
    uint64_t queue_id, const GuestProcess& owner) {
  const std::optional<StandaloneQueue> entry = FindStandaloneEntry(queue_id);
  if (!entry) return MakeQueueLostError();
  if (owner.MayActAs(entry->owner)) return entry->queue;
  return MakeGuestError(EPERM, "the task queue belongs to another process");
}

void TaskService::AttachFork(uint64_t queue_id, const std::string& fork_id, uid_t owner_uid) {
  const std::optional<StandaloneQueue> entry = FindStandaloneEntry(queue_id);
  if (entry && (entry->owner.uid != owner_uid || entry->queue->AttachFork(fork_id))) return;
  std::thread(&TaskService::KillRunningClones, this, fork_id).detach();
}

absl::StatusOr<std::shared_ptr<TaskQueue>> TaskService::GetParentQueue(const std::string& fork_id) {
  const absl::MutexLock lock(&mutex_);
  if (!IsParentPresent(fork_id)) return MakeQueueLostError(EHOSTDOWN);
  std::shared_ptr<TaskQueue>& queue = parent_queues_[fork_id];
  if (queue != nullptr) return queue;
  queue = std::make_shared<TaskQueue>(context_, recorder_, ff_task_queue_options{},
                                      /*is_standalone=*/false);
  queue->AttachFork(fork_id);
  std::thread([this, queue, fork_id] {
    RunQueue(*queue, [&] { return IsParentPresent(fork_id); });
    const absl::MutexLock end_lock(&mutex_);
    parent_queues_.erase(fork_id);
  }).detach();
  return queue;
}

bool TaskService::IsParentPresent(const std::string& fork_id) const {
  const std::shared_ptr<ForkParticipant> participant = table_.FindFork(fork_id);
  return participant != nullptr && participant->FindMember(proto::MemberAttempt()) != nullptr;
}

void TaskService::RunQueue(TaskQueue& queue, const std::function<bool()>& is_owner_present) {
  pthread_setname_np(pthread_self(), "ff-task-queue");
  while (is_owner_present()) {
    queue.WaitForCompletion(std::min(queue.RunDueActions(), Clock::now() + kOwnerCheckInterval));
  }
  queue.EndQueue(MakeGuestError(EINVAL, "the task queue is closed"));
  for (const std::string& fork_id : queue.GetForkIds()) recorder_.FinishFork(fork_id);
}

absl::Status TaskService::RecordOutcome(const TaskQueue& queue, const std::string& fork_id) {
  if (!queue.AwaitsCompletion() && !queue.IsComplete()) return absl::OkStatus();
  const auto set_outcome = [&](proto::ForkRecord& record) {
    // The owner can have confirmed and exited while etcd was unreachable. A marker that is created
    // afterwards would deny that.
    const bool awaits_completion = queue.AwaitsCompletion();
    if (!awaits_completion && !queue.IsComplete()) return false;
    const auto outcome = awaits_completion ? proto::ForkRecord::TASKS_FINISHED : queue.GetOutcome();
    // With stdout_is_result, a failed clone means a missing result.
    if (record.task_outcome() == outcome || record.stdout_is_result()) return false;
    // After a kill, or if another thread has recorded a later outcome.
    if (IsTaskOutcomeFinal(record)) return false;
    if (outcome == proto::ForkRecord::TASKS_FINISHED &&
        (IsTaskOutcomePending(record) || IsLaunching(record) || record.is_killed()))
      return false;
    record.set_task_outcome(outcome);
    if (IsTaskOutcomePending(record)) {
      *record.mutable_task_owner() = queue.GetOwner();
      if (queue.RequiresConfirmation()) {
        ReleaseMarkers(context_.config)
            .CreateMarker(fork_id + kConfirmationMarkerSuffix, record.owner_uid());
      }
    }
    if (IsLaunching(record)) {
      record.set_phase(proto::ForkRecord::ABORTED);
      record.set_abort_reason(kTaskQueueEndedReason);
      record.set_finished_unix_us(GetUnixMicroseconds());
    }
    return true;
  };
  absl::Status status =
      context_.forks.UpdateRecord(fork_id, set_outcome, GetStoreDeadline()).status();
  return absl::IsUnavailable(status) ? status : absl::OkStatus();
}

void TaskService::KillRunningClones(const std::string& fork_id) {
  const auto try_kill = [&]() -> absl::Status {
    FF_RETURN_IF_ERROR(RecordOutcomes(fork_id));
    FF_ASSIGN_OR_RETURN(const ForkState state,
                        context_.forks.ReadFork(fork_id, GetStoreDeadline()));
    if (!MayRunClones(state)) return absl::OkStatus();
    return context_.forks.KillFork(fork_id, GetStoreDeadline(),
                                   proto::ForkRecord::TASK_QUEUE_ENDED);
  };
  while (absl::IsUnavailable(try_kill())) {
  }
}

absl::StatusOr<std::shared_ptr<TaskWorker>> TaskService::GetWorker(
    const std::shared_ptr<CloneAttempt>& attempt) {
  const std::shared_ptr<LocalMember> member = attempt->GetMember();
  FF_ASSIGN_OR_RETURN(const SharedForkState state,
                      member->GetView().WaitForState([](const ForkState&) { return true; },
                                                     {.deadline = GetStoreDeadline()}));
  const proto::TaskSource& source = attempt->GetTaskSource();
  WorkerHello hello{.owner_uid = state->record.owner_uid(),
                    .queue_id = source.queue_id(),
                    .clone_id = member->GetIdentity().member_id,
                    .max_attempts = state->record.max_attempts()};
  absl::SNPrintF(hello.fork_id, sizeof hello.fork_id, "%s", state->record.fork_id());
  absl::SNPrintF(hello.host_name, sizeof hello.host_name, "%s", context_.this_host.name());

  const absl::MutexLock lock(&mutex_);
  const CloneAttempt* key = attempt.get();
  if (const auto entry = workers_.find(key); entry != workers_.end()) return entry->second;
  auto worker = std::make_shared<TaskWorker>(context_, hello);
  const auto suspension_count = std::ranges::count_if(
      state->members[hello.clone_id].earlier_attempts(), &proto::EarlierAttempt::is_suspension);
  const bool may_retry_without_space =
      member->GetIdentity().attempt - suspension_count <= kMaxNoSpaceAttempt;
  const auto handle_exit = [this, key, worker, &clone = *attempt, may_retry_without_space,
                            is_standalone =
                                source.queue_id() != 0](const std::string& crash_reason) {
    const bool is_host_fault = !crash_reason.empty() && worker->HasRefusedOutput();
    if (is_host_fault) {
      clone.Kill(
          {.failure_reason = crash_reason + " after its host had no space for a task's output",
           .is_preempted = may_retry_without_space});
    }
    absl::ReleasableMutexLock exit_lock(&mutex_);
    workers_.erase(key);
    const bool is_task_crash = worker->HandleCloneExit(is_host_fault ? "" : crash_reason);
    exit_lock.Release();
    // TASKS_FINISHED must reach etcd before the end of the fork's last clone.
    if (is_standalone) worker->WaitForLastOutputReceipt(Clock::now() + kOutputReceiptTimeout);
    return is_task_crash;
  };
  if (!attempt->SetExitHandler(handle_exit)) return absl::CancelledError("the clone has exited");
  workers_.emplace(key, worker);
  std::erase_if(preemptors_, [](const auto& entry) { return entry.second->IsObsolete(); });
  if (state->record.is_preemptible()) {
    preemptors_[hello.fork_id] = std::make_shared<ClonePreemptor>(attempt, worker);
  }

  std::thread([worker, source, revision = state->revision, is_elastic = state->record.is_elastic(),
               weak_attempt = std::weak_ptr(attempt)]() mutable {
    pthread_setname_np(pthread_self(), "ff-task-worker");
    const std::weak_ptr weak_worker = worker;
    const auto kill_clone = [&](bool has_queue_ended) {
      const std::shared_ptr<CloneAttempt> current_attempt = weak_attempt.lock();
      if (current_attempt == nullptr) return;
      if (has_queue_ended) {
        current_attempt->KillExceptSnapshots({kTaskQueueEndedReason, /*is_retriable=*/false},
                                             /*is_fork_killed=*/true);
      } else {
        // The clone restarts on another host, which costs no attempt.
        current_attempt->Kill({.failure_reason = absl::StrCat(
                                   "cannot reach the task queue on host ", source.host().name()),
                               .is_preempted = true,
                               .is_run_aborted = true});
      }
    };
    const auto on_partition = [&] {
      if (is_elastic) kill_clone(/*has_queue_ended=*/false);
    };
    const auto kill_run = [&](bool has_queue_ended) {
      const std::shared_ptr<CloneAttempt> current_attempt = weak_attempt.lock();
      kill_clone(has_queue_ended);
      if (current_attempt != nullptr) {
        current_attempt->GetProcess().WaitForNamespaceExit(Clock::now() + kRunExitTimeout);
      }
    };
    std::jthread stall_monitor;
    if (is_elastic) {
      TryStartThread([&] {
        stall_monitor = std::jthread(MonitorStalls, weak_attempt, weak_worker);
      }).IgnoreError();
    }
    std::exchange(worker, nullptr)->ServeQueue(source.host(), revision, {on_partition, kill_run});
    stall_monitor.request_stop();
    if (source.queue_id() == 0) return;
    const auto holds_tasks = [&] {
      const std::shared_ptr<TaskWorker> current_worker = weak_worker.lock();
      return current_worker != nullptr && current_worker->HoldsTasks();
    };
    const bool had_tasks = holds_tasks();
    std::this_thread::sleep_for(kExitTimeout);
    // A clone that has just finished a redundant run has had no time to exit.
    if (had_tasks && !holds_tasks()) std::this_thread::sleep_for(kExitTimeout);
    if (!weak_worker.expired()) kill_clone(/*has_queue_ended=*/true);
  }).detach();
  return worker;
}

absl::StatusOr<std::shared_ptr<TaskQueue>> TaskService::FindQueue(uint64_t queue_id,
                                                                  const std::string& fork_id,
                                                                  uid_t owner_uid) {
  if (queue_id == 0) return GetParentQueue(fork_id);
  const std::optional<StandaloneQueue> entry = FindStandaloneEntry(queue_id);
  if (!entry) return MakeQueueLostError();
  if (entry->owner.uid != owner_uid) return absl::PermissionDeniedError("owner_uid differs");
  return entry->queue;
}

void TaskService::PreemptClone(const std::string& fork_id, const PreemptionRequest& request) {
  absl::ReleasableMutexLock lock(&mutex_);
  const auto entry = preemptors_.find(fork_id);
  if (entry == preemptors_.end()) return;
  const std::shared_ptr<ClonePreemptor> preemptor = entry->second;
  lock.Release();
  preemptor->PreemptClone(request);
}

bool TaskService::HasPreemptedClone() {
  const absl::MutexLock lock(&mutex_);
  return std::ranges::any_of(preemptors_,
                             [](const auto& entry) { return entry.second->IsPreempting(); });
}

size_t TaskService::CountUsedQueues() {
  std::vector<std::set<std::string>> fork_id_sets;
  size_t deferred_count = 0;
  {
    const absl::MutexLock lock(&mutex_);
    for (const auto& [queue_id, entry] : standalone_queues_) {
      if (!entry.queue->IsComplete()) fork_id_sets.push_back(entry.queue->GetForkIds());
      if (entry.queue->GetOutcome() == proto::ForkRecord::AWAITING_OWNER) ++deferred_count;
    }
  }
  const auto may_run_clones = [this, deadline = Clock::now() + 500ms](const std::string& fork_id) {
    const auto state = context_.forks.ReadFork(fork_id, deadline);
    return state.ok() ? MayRunClones(*state) : !absl::IsNotFound(state.status());
  };
  return deferred_count +
         std::ranges::count_if(fork_id_sets, [&](const std::set<std::string>& fork_ids) {
           return std::ranges::any_of(fork_ids, may_run_clones);
         });
}

proto::TaskDemand TaskService::ReadDemand(const proto::ReadTaskDemandRequest& request) {
  const auto queue = FindQueue(request.queue_id(), request.header().fork_id(), request.owner_uid());
  if (request.is_outcome_query()) {
    const std::string& fork_id = request.header().fork_id();
    proto::TaskDemand reply;
    reply.set_is_outcome_recorded(
        (queue.ok() ? RecordOutcome(**queue, fork_id) : RecordOutcomes(fork_id)).ok());
    return reply;
  }
  proto::TaskDemand demand = queue.ok() ? (*queue)->ReadDemand(request) : proto::TaskDemand();
  if (!queue.ok() || demand.has_ended()) {
    demand.set_has_ended(RecordOutcomes(request.header().fork_id()).ok());
  }
  return demand;
}

void TaskService::ServeWorkerConnection(UniqueFd socket) {
  pthread_setname_np(pthread_self(), "ff-task-stream");
  WorkerHello hello;
  const auto stream =
      TaskStream::Accept(context_.channels.GetTlsContext(), std::move(socket), hello);
  if (!stream.ok()) {
    return spdlog::info("accepting a task stream failed: {}", stream.status().ToString());
  }
  if (!RecordOutcomes(hello.fork_id).ok()) return;  // The worker connects again.
  const auto queue = FindQueue(hello.queue_id, hello.fork_id, hello.owner_uid);
  if (queue.ok()) {
    (*queue)->ServeWorker(hello, **stream);
    // The end of a clone that has exited is recorded once its stream is closed.
    if ((*queue)->RetainsWorkers()) RecordOutcome(**queue, hello.fork_id).IgnoreError();
    return;
  }
  absl::ReleasableMutexLock lock(&mutex_);
  const auto entry = closed_queues_.find({hello.owner_uid, hello.queue_id});
  const bool is_complete = entry != closed_queues_.end();
  const std::shared_ptr<TaskQueue> closed_queue = is_complete ? entry->second.lock() : nullptr;
  lock.Release();
  // It holds the worker until the outcome is recorded.
  if (closed_queue != nullptr) return closed_queue->ServeWorker(hello, **stream);
  const bool is_refused = absl::IsPermissionDenied(queue.status());
  (*stream)->SendOnlyFrame(
      {.type = is_refused ? FrameType::kRefusal : FrameType::kEnd, .value = is_complete ? 1 : 0});
}

}  // namespace flockfork
