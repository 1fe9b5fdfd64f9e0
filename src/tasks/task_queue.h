#pragma once

#include <absl/synchronization/mutex.h>

#include <set>

#include "base/step_thread.h"
#include "cluster/cluster_context.h"
#include "proto/control.pb.h"
#include "tasks/fork_liveness.h"
#include "tasks/output_queue.h"
#include "tasks/task_stream.h"

namespace flockfork {

class TimelineRecorder;

// The tasks of one consumer, in the daemon of its host: their inputs, their outputs and the streams
// of their workers. Errors are guest errors. Thread-safe.
class TaskQueue : private TaskScheduler::Listener {
 public:
  TaskQueue(const ClusterContext& context, TimelineRecorder& recorder,
            const ff_task_queue_options& options, bool is_standalone, proto::TaskOwner owner = {});

  const proto::TaskOwner& GetOwner() const { return owner_; }

  // One session at a time is the submitter, which alone makes the three calls after these two.
  absl::Status AcquireSubmitterRole(const WaitLimit& limit);
  void ReleaseSubmitterRole();
  absl::StatusOr<task_protocol::Credit> WaitForCredit(uint64_t input_bytes, const WaitLimit& limit);
  // The task starts with RunDueActions.
  void AddTask(std::shared_ptr<const Payload> input, TaskClass task_class);
  void CloseTasks();
  // Serves ff_defer_task_outcome.
  void DeferOutcome();
  // Serves ff_end_task_runs.
  void EndRuns();
  absl::Status MakeFullDiskError() const;
  PayloadStore& GetInputStore() { return *input_store_; }

  // The batch is empty once the tasks are closed and all outputs are taken and, if necessary,
  // confirmed.
  absl::StatusOr<OutputBatch> TakeOutputs(const WaitLimit& limit);

  // Serves one worker on the calling thread, until its stream ends.
  void ServeWorker(const WorkerHello& hello, TaskStream& stream);
  // Returns false if the queue has ended.
  bool AttachFork(const std::string& fork_id);
  std::set<std::string> GetForkIds() const;

  // Serves Control.ReadTaskDemand.
  proto::TaskDemand ReadDemand(const proto::ReadTaskDemandRequest& request);

  // Starts the runs that are due. Returns when to call it again.
  TimePoint RunDueActions();
  // Releases the workers, and makes the consumer's calls fail with the first `reason` given.
  void EndQueue(const absl::Status& reason);
  // True if the tasks are closed and all outputs are taken.
  bool IsComplete() const;
  // Requires IsComplete.
  proto::ForkRecord::TaskOutcome GetOutcome() const;
  // True if no task remains or was cancelled, and the queue is neither complete nor ended.
  bool AwaitsCompletion() const;
  bool RequiresConfirmation() const {
    return (flags_ & task_protocol::kAwaitConfirmationFlag) != 0;
  }
  // Returns at `deadline`, or once when the last task has finished or the queue has become
  // complete.
  void WaitForCompletion(TimePoint deadline) { completion_event_.WaitUntil(deadline); }
  // A complete standalone queue keeps its workers until this call, so that its forks cannot end
  // before their outcome is recorded.
  void ReleaseWorkers();
  bool RetainsWorkers() const;

 private:
  class WorkerHandler;
  struct Worker {
    const WorkerHello& hello;
    TaskStream& stream;
    // Since when its clone has neither held nor awaited a task.
    TimePoint inactive_since = Clock::now();
    std::set<uint64_t> aborted_task_ids = {};  // Until it has ended those runs.
  };

  void StartRun(WorkerId worker_id, uint64_t task_id, bool is_exclusive) override
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void CancelRun(WorkerId worker_id, uint64_t task_id) override
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RecordRun(WorkerId worker_id, uint64_t task_id, const TaskRun& run,
                 RunOutcome outcome) override ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::shared_ptr<Payload> AllocateOutput(const FrameHeader& header);
  void HandleFrame(WorkerId worker_id, const FrameHeader& header,
                   std::shared_ptr<const Payload> payload);
  void FinishTask(WorkerId worker_id, const FrameHeader& header, TaskScheduler::FinalRun run,
                  std::shared_ptr<const Payload> payload) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  TimePoint UpdateWorkers() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void DismissWorker(WorkerId worker_id, bool has_succeeded) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void EndStalledRun(WorkerId worker_id, uint64_t task_id, bool has_own_process)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool CanReplaceWorkers() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  // `clone_id` has finished a task.
  void DismissStalledClone(uint32_t clone_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RemoveWorker(WorkerId worker_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void SetEndReason(const absl::Status& reason) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  bool HasSingleRuns() const { return (flags_ & task_protocol::kSingleRunFlag) != 0; }
  bool HasActiveWorker() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  bool HasSeveralStreams(const WorkerHello& clone) const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  uint64_t GetInputLimit() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  bool IsInputFull() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  bool AreAllTasksFinished() const ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return scheduler_.IsClosed() && inputs_.empty();
  }
  bool AreAllOutputsTaken() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  bool AreOutputsConfirmed() const ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return AreAllOutputsTaken() && !awaits_confirmation_;
  }
  // Calls `on_stall` about four times a second while it waits.
  absl::Status WaitForProgress(
      const WaitLimit& limit, const std::function<bool()>& predicate,
      const std::function<void()>& on_stall = [] {}) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Whether the tasks wait for a receive that only the thread of a blocked submission could make.
  // Releases the mutex meanwhile.
  bool IsSubmitterDeadlocked() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  OutputBacklog GetLimitedBacklog() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);

  const ClusterContext& context_;
  TimelineRecorder& recorder_;
  const proto::TaskOwner owner_;
  const uint64_t max_input_bytes_;
  const uint64_t flags_;
  const std::shared_ptr<PayloadStore> input_store_;
  const std::shared_ptr<PayloadStore> output_store_;
  ForkLiveness liveness_{context_, (flags_ & task_protocol::kResetIfAbandonedFlag) != 0};
  WakeEvent completion_event_;

  mutable absl::Mutex mutex_;
  ConditionVariable changed_;
  TaskScheduler scheduler_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint64_t, std::shared_ptr<const Payload>> inputs_ ABSL_GUARDED_BY(mutex_);
  uint64_t input_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  OutputQueue outputs_ ABSL_GUARDED_BY(mutex_);
  std::map<WorkerId, Worker> workers_ ABSL_GUARDED_BY(mutex_);
  // Those that were dismissed during a run, until their streams have ended.
  std::set<WorkerId> exiting_worker_ids_ ABSL_GUARDED_BY(mutex_);
  std::set<std::string> fork_ids_ ABSL_GUARDED_BY(mutex_);
  TimePoint isolation_deadline_ ABSL_GUARDED_BY(mutex_) = TimePoint::max();
  TimePoint contention_expiry_time_ ABSL_GUARDED_BY(mutex_);
  std::set<uint32_t> dismissed_clone_ids_ ABSL_GUARDED_BY(mutex_);
  bool can_replace_clones_ ABSL_GUARDED_BY(mutex_) = false;  // As in ReadTaskDemandRequest.
  // The clone that has stalled while it was the only worker, until it is dismissed.
  std::optional<uint32_t> stalled_clone_id_ ABSL_GUARDED_BY(mutex_);
  bool needs_successor_ ABSL_GUARDED_BY(mutex_) = false;  // No task has finished since its stall.
  std::set<uint64_t> stalled_task_ids_ ABSL_GUARDED_BY(mutex_);  // Those of EndStalledRun.
  bool retains_workers_ ABSL_GUARDED_BY(mutex_);
  bool awaits_confirmation_ ABSL_GUARDED_BY(mutex_) = RequiresConfirmation();
  bool has_announced_last_task_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_outcome_deferred_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_cancelled_task_ ABSL_GUARDED_BY(mutex_) = false;
  // Until the next receive, ready outputs go to disk instead of stopping the tasks.
  bool is_backlog_unlimited_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_submitter_ ABSL_GUARDED_BY(mutex_) = false;
  absl::Status end_reason_ ABSL_GUARDED_BY(mutex_);
  std::string last_return_reason_ ABSL_GUARDED_BY(mutex_);  // Of FF_TASK_RETURNED.
};

}  // namespace flockfork
