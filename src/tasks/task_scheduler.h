// Decides which worker runs which task, without threads, sockets or a clock. docs/tasks.md has the
// rules, and journal/task-scheduling.md the reasons for their constants.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <vector>

#include "base/time.h"
#include "protocol/task_class.h"
#include "tasks/transfer_monitor.h"

namespace flockfork {

// Identifies one connection of one attempt of a clone.
using WorkerId = uint64_t;

// The first three values are those of ff_task_failure.
enum class RunFailure {
  kReturned,
  kCrashed,
  kFatal,
  kSuspected,  // The clone crashed while it held this task and others.
  kStalled,    // The task should run on another worker, and the failure does not count.
};

enum class RunOutcome { kCounted, kRedundant, kLost, kCrashed, kReturned };

struct TaskRun {
  TimePoint start_time;
  bool is_repeat = false;
};

struct RunSample {
  Duration turnaround_time = 1s;  // Includes the transfers.
  Duration execution_time = 1s;
  uint64_t input_bytes = 0;
  uint64_t output_bytes = 0;
};

// The outputs that the consumer has not received.
struct OutputBacklog {
  uint64_t ready_bytes = 0;
  uint64_t blocked_bytes = 0;  // Behind an unfinished task, in ordered delivery.
  bool is_storage_full = false;
};

class TaskScheduler {
 public:
  // Its methods must not call the scheduler.
  class Listener {
   public:
    virtual ~Listener() = default;
    // The worker holds no other task while it runs an exclusive one.
    virtual void StartRun(WorkerId worker_id, uint64_t task_id, bool is_exclusive) = 0;
    // The run occupies its slot until the worker ends it.
    virtual void CancelRun(WorkerId worker_id, uint64_t task_id) = 0;
    virtual void RecordRun(WorkerId worker_id, uint64_t task_id, const TaskRun& run,
                           RunOutcome outcome) = 0;
  };

  // The run that has finished a task.
  struct FinalRun {
    TimePoint start_time;
    uint32_t run_count = 0;
  };

  // With a window, the consumer can be this far behind, plus one output for each slot.
  static constexpr uint64_t kMaxReadyBytes = uint64_t{64} << 20;

  // No new task starts while the backlog has `window_bytes`. 0 means no limit. Without
  // `repeats_slow_runs`, a task starts again only once its run has ended.
  TaskScheduler(Listener& listener, uint64_t window_bytes, bool repeats_slow_runs = true)
      : listener_(listener), window_bytes_(window_bytes), repeats_slow_runs_(repeats_slow_runs) {}

  // Returns the task's ID.
  uint64_t AddTask(uint64_t input_bytes, TaskClass task_class = {});
  void CloseTasks() { is_closed_ = true; }

  // Whether a task waits for the consumer to receive outputs.
  bool IsBlockedByConsumer(const OutputBacklog& backlog) const {
    return backlog.ready_bytes > 0 && !pending_ids_.empty() &&
           !HasOutputSpace(*pending_ids_.begin(), backlog);
  }

  WorkerId AddWorker(uint32_t max_attempts);
  void RemoveWorker(WorkerId worker_id);
  // `slot_count` is the number of tasks that the clone holds or waits for.
  void SetSlotCount(WorkerId worker_id, uint32_t slot_count);
  // Records a run that the worker's clone began during an earlier connection.
  void ResumeRun(WorkerId worker_id, uint64_t task_id, TimePoint now);
  void RecordTransfer(WorkerId worker_id, uint64_t received_bytes, bool is_sending) {
    transfers_.RecordTransfer(worker_id, received_bytes, is_sending);
  }

  // These two end a run, and return it if that finishes its task. They ignore an unknown run.
  std::optional<FinalRun> CompleteRun(WorkerId worker_id, uint64_t task_id, Duration execution_time,
                                      uint64_t output_bytes, TimePoint now);
  std::optional<FinalRun> FailRun(WorkerId worker_id, uint64_t task_id, RunFailure failure);

  // Call it after any of the methods above, after a change of `backlog`, and at the returned time.
  TimePoint StartRuns(const OutputBacklog& backlog, TimePoint now);

  // For elastic forks. The pool is contended while another fork waits for hosts.
  void SetPoolContended(bool is_contended) { is_pool_contended_ = is_contended; }
  // Returns the number of workers that the unfinished tasks justify, or 0 if the current ones
  // suffice. Their count would make the caller replace those that are dismissed after this call.
  // `is_input_full` means that the submitter has further tasks, which do not fit the queue.
  size_t CountUsefulWorkers(const OutputBacklog& backlog, bool is_input_full, TimePoint now) const;
  // True if one of several workers has a free slot, or will have after its next runs.
  bool MayHaveIdleWorkers() const;
  // Returns the workers that a contended pool needs more than this job, which are never all.
  std::vector<WorkerId> SelectSurplusWorkers(TimePoint now);

  bool HasRuns(WorkerId worker_id) const { return !workers_.at(worker_id).runs.empty(); }
  size_t CountRuns(WorkerId worker_id) const { return workers_.at(worker_id).runs.size(); }
  bool IsWaitingForTask(WorkerId worker_id) const {
    return CountRuns(worker_id) < workers_.at(worker_id).slot_count;
  }
  bool IsClosed() const { return is_closed_; }
  bool IsUnfinished(uint64_t task_id) const { return tasks_.contains(task_id); }
  size_t GetUnfinishedCount() const { return tasks_.size(); }
  uint64_t GetNextTaskId() const { return next_task_id_; }
  uint64_t GetFirstUnfinishedId() const {
    return tasks_.empty() ? next_task_id_ : tasks_.begin()->first;
  }

 private:
  struct Task {
    uint64_t input_bytes = 0;
    TaskClass task_class;
    uint32_t run_count = 0;
    uint32_t crash_count = 0;
    bool is_exclusive = false;
    std::vector<WorkerId> worker_ids;  // Of the current runs, oldest first.
    std::vector<WorkerId> crashed_worker_ids;
    TimePoint last_crash_time;
    bool is_last_failure_stall = false;
  };

  struct Worker {
    uint32_t max_attempts = 0;
    uint32_t slot_count = 0;
    bool accepts_prefetch = false;  // Its last run ended with an output.
    bool is_slow = false;           // A later run has overtaken its last one.
    absl::flat_hash_map<uint64_t, TaskRun> runs;
    std::optional<TimePoint> idle_since;
  };

  struct KindStatistics {
    std::deque<RunSample> samples;  // Of the most recent counted runs.
    RunSample median;
    TimePoint newest_counted_start_time;

    void UpdateMedian();
  };

  // The workers that may take a task, if they have a free slot.
  enum class Eligibility { kAnyWithPrefetch, kAny, kFast, kIdle };

  struct Repeat {
    uint64_t task_id = 0;
    Eligibility eligibility = Eligibility::kAny;
  };

  void AddRun(WorkerId worker_id, uint64_t task_id, TimePoint now);
  std::optional<TaskRun> EndRun(WorkerId worker_id, uint64_t task_id, RunOutcome outcome);
  FinalRun FinishTask(uint64_t task_id, const TaskRun& run);

  bool IsInLastRound() const { return is_closed_ && pending_ids_.size() <= running_ids_.size(); }
  bool HasUsefulRun(WorkerId worker_id) const;
  bool IsEligible(const Worker& worker, const Task& task, Eligibility eligibility) const;
  // Whether `task` has crashed recently, and a worker on which it has not claims tasks.
  bool AwaitsOtherWorker(const Task& task, TimePoint now) const;
  void StartPendingTasks(const OutputBacklog& backlog, TimePoint now);
  bool TryStartRun(uint64_t task_id, Eligibility eligibility, TimePoint now);
  bool HasOutputSpace(uint64_t task_id, const OutputBacklog& backlog) const;

  const RunSample& GetMedian(const Task& task) const {
    return statistics_.at(task.task_class.kind).median;
  }
  bool AreMostWorkersOverdue(TimePoint now) const;
  bool IsBehindOtherRuns(uint64_t task_id) const;
  void SelectRepeats(const OutputBacklog& backlog, TimePoint now);
  void StartRepeats(std::vector<Repeat>& repeats, TimePoint now);

  Listener& listener_;
  const uint64_t window_bytes_;
  const bool repeats_slow_runs_;
  bool is_closed_ = false;
  bool is_pool_contended_ = false;
  uint64_t next_task_id_ = 0;
  WorkerId next_worker_id_ = 0;
  uint64_t peak_blocked_bytes_ = 0;

  absl::btree_map<uint64_t, Task> tasks_;  // The unfinished ones. Each is in one of the two sets.
  absl::btree_set<uint64_t> pending_ids_;
  absl::btree_set<uint64_t> running_ids_;
  absl::btree_set<uint64_t> urgent_ids_;  // A subset of pending_ids_.
  absl::btree_map<WorkerId, Worker> workers_;

  absl::btree_map<TaskKind, KindStatistics> statistics_;
  TransferMonitor transfers_;
  std::optional<TimePoint> last_run_start_time_;
  TimePoint next_selection_time_;
  std::vector<Repeat> urgent_repeats_;  // These precede the pending tasks.
  std::vector<Repeat> optional_repeats_;
};

}  // namespace flockfork
