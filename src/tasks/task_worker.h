#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>

#include "cluster/cluster_context.h"
#include "tasks/task_scheduler.h"
#include "tasks/task_stream.h"

namespace flockfork {

// The tasks of one attempt of a clone, in the daemon of its host. It knows which tasks the clone
// holds, and so which ones a crash counts against. Errors are guest errors. Thread-safe.
class TaskWorker : private TaskStream::Handler {
 public:
  struct Task {
    uint64_t id = 0;
    std::shared_ptr<const Payload> input;
    bool is_exclusive = false;
    TimePoint arrival_time;
  };

  TaskWorker(const ClusterContext& context, const WorkerHello& hello);

  struct CloneActions {
    // The queue's host has a lease, and has been unreachable for some seconds.
    std::function<void()> on_partition;
    // Kills the clone, which holds a single run without a stream, and waits for its exit.
    std::function<void(bool has_queue_ended)> kill_run;
  };

  // Connects to the queue on `host`, again after each interruption, until the queue or the clone
  // has ended. `host` was registered at `revision`.
  void ServeQueue(const proto::HostReference& host, int64_t revision, const CloneActions& actions);

  bool HoldsTasks() {
    const absl::MutexLock lock(&mutex_);
    return !held_tasks_.empty();
  }

  // `child_id` names a task child, or is 0 for any other process of the clone.
  void ReportStall(pid_t child_id);

  // Returns the unclaimed tasks to the queue, and lets the clone claim none until ResumeClaims.
  void StopClaims();
  void ResumeClaims();
  // Returns whether the clone holds no task by `deadline`.
  bool WaitUntilIdle(TimePoint deadline);
  // Returns 0 if the clone holds no task.
  Duration GetOldestTaskAge();
  // Waits briefly for the queue's receipt of the outputs so far.
  void CloseStream();

  // The calls of flockfork.h. ClaimTask returns nothing once the queue has ended.
  absl::StatusOr<std::optional<Task>> ClaimTask(const WaitLimit& limit, pid_t child_id);
  // Returns the destination for the argument of CompleteTask.
  std::shared_ptr<Payload> AllocateOutput(uint64_t task_id, uint64_t size_bytes);
  absl::Status CompleteTask(uint64_t task_id, std::shared_ptr<const Payload> output);
  absl::Status FailTask(uint64_t task_id, RunFailure failure, std::string_view reason);
  absl::StatusOr<bool> WaitUntilRedundant(uint64_t task_id, const WaitLimit& limit);

  // Returns the task children whose stalled runs the queue has aborted.
  std::vector<pid_t> ListAbortedChildren();
  // Call it after the exit of the child. `subject` and `crash_reason` describe a crash.
  void FailTasksOfChild(pid_t child_id, RunFailure failure, std::string_view subject = {},
                        std::string_view crash_reason = {});
  // Serves ff_find_file_after_task with the result of `find_file`.
  std::string FindFileAfterTask(uint64_t task_id, const std::function<std::string()>& find_file);

  // True if the clone holds a task whose output did not fit on this host.
  bool HasRefusedOutput();
  // `crash_reason` is empty unless the clone has failed by itself. Returns true if the crash counts
  // against its tasks.
  bool HandleCloneExit(const std::string& crash_reason);
  // After HandleCloneExit. If the clone's last call has completed a task, which can be the queue's
  // last, waits until the queue has closed the stream.
  void WaitForLastOutputReceipt(TimePoint deadline);

 private:
  struct HeldTask {
    TimePoint claim_time;
    bool is_exclusive = false;
    pid_t child_id = 0;
    bool is_aborted = false;
    bool has_only_output_left = false;
    bool is_redundant = false;
    bool is_output_refused = false;  // For lack of space on this host.
  };

  std::shared_ptr<Payload> AllocatePayload(const FrameHeader& header) override;
  void HandleFrame(const FrameHeader& header, std::shared_ptr<const Payload> payload) override;
  TimePoint RunDueActions() override;

  // Returns false if the queue has ended early, or its host does not know it.
  bool ServeStream(TaskStream& stream, const CloneActions& actions);
  // Returns the result of claims without the parent's queue on `host`, or nullopt while that queue
  // may still appear.
  std::optional<absl::Status> ExplainMissingQueue(const proto::HostReference& host,
                                                  bool is_daemon_lost) const;
  void EndWork(const absl::Status& claim_status) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool CanClaimTask() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  absl::StatusOr<HeldTask> FindHeldTask(uint64_t task_id) const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  std::string DescribeCrash(std::string_view subject, std::string_view crash_reason) const;
  uint32_t GetClaimCount() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  void SendFrame(FrameHeader header, std::shared_ptr<const Payload> payload = nullptr)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void SendFailure(uint64_t task_id, RunFailure failure, std::string_view reason = {})
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const ClusterContext& context_;
  const WorkerHello hello_;
  const std::shared_ptr<PayloadStore> store_;

  absl::Mutex mutex_;
  ConditionVariable changed_;
  TaskStream* stream_ ABSL_GUARDED_BY(mutex_) = nullptr;
  std::deque<Task> unclaimed_tasks_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint64_t, HeldTask> held_tasks_ ABSL_GUARDED_BY(mutex_);
  uint32_t waiting_claim_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // The last claim has timed out. It still asks for a task, or polling would never get one.
  bool has_expired_claim_ ABSL_GUARDED_BY(mutex_) = false;
  // How long a task waits for the repetition of a claim that has timed out. It doubles whenever
  // that comes too late, so that a clone which polls rarely gets its tasks.
  Duration repetition_timeout_ ABSL_GUARDED_BY(mutex_) = 250ms;
  bool has_output_after_last_claim_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_single_runs_ ABSL_GUARDED_BY(mutex_) = false;
  bool are_claims_stopped_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_host_fault_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_batching_ ABSL_GUARDED_BY(mutex_) = false;
  uint64_t total_claim_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool has_found_file_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_ended_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_queue_abandoned_ ABSL_GUARDED_BY(mutex_) = false;
  std::atomic<bool> is_queue_host_lost_ = false;       // The whole host of a standalone queue.
  absl::Status claim_status_ ABSL_GUARDED_BY(mutex_);  // What claims return after the end.
};

}  // namespace flockfork
