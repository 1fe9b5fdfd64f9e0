#pragma once

#include <optional>

#include "jobs/job_io.h"
#include "jobs/task_ledger.h"

namespace flockfork {

// How long a job tries to fork after its daemon has returned.
inline constexpr Duration kForkRecoveryTimeout = 15s;
inline constexpr Duration kForkRetryInterval = 200ms;

// A sans-IO state machine that gives a job one queue of tasks across the restarts of its daemon.
// It replaces a lost queue and its fork, sends the pending tasks again, and accepts one output of
// each task. Not thread-safe.
class QueueController {
 public:
  // `queue_timeout` limits each wait for the daemon's return, unless it is 0.
  QueueController(QueueIo& io, Duration queue_timeout) : io_(io), queue_timeout_(queue_timeout) {}

  void StartQueue(TimePoint now);
  // Starts no further operation. The clones and the status of the fork remain.
  void StopQueue() { is_stopped_ = true; }
  // Starts the operations that are due, and returns the time of the next.
  TimePoint Poll(TimePoint now);

  // Returns the task's ID. Its input must stay available to QueueIo until its output is accepted.
  uint64_t AddTask(bool is_urgent) { return ledger_.AddTask(is_urgent); }
  void CloseTasks() { is_closed_ = true; }

  bool IsIdle() const {
    return is_attached_ && !is_stopped_ && !is_closed_ && !is_sending_ && !ledger_.HasPendingTask();
  }
  // Requires IsIdle. Gives up the queue and its fork until the next task, or the end of the tasks.
  void ReleaseQueue();

  // Identifies the queue from which outputs can be received, if there is one.
  std::optional<uint64_t> GetGeneration() const;
  // Returns the ID of the task that has `queue_index` in the queue `generation`, or std::nullopt if
  // its output must be dropped.
  std::optional<uint64_t> AcceptOutput(uint64_t generation, uint64_t queue_index,
                                       uint32_t clone_id);
  // Takes the result of any call on the queue `generation`.
  void HandleResult(uint64_t generation, const QueueResult& result, TimePoint now);

  // Once this is an error, the queue has stopped.
  const absl::Status& GetError() const { return error_; }
  const TaskLedger& GetLedger() const { return ledger_; }
  const std::string& GetForkId() const { return fork_id_; }  // Of the last fork.
  bool IsClosed() const { return is_closed_; }
  bool HasStarted() const { return has_started_; }
  bool HasSentAllTasks() const { return !is_sending_ && !ledger_.HasUnsentTask(); }
  bool HasAllOutputs() const { return is_closed_ && !ledger_.HasPendingTask(); }
  // Whether the fork's record has each clone whose output was accepted.
  bool KnowsAllClones() const { return max_clone_id_ <= fork_status_.clone_count; }
  bool AreClonesFinal() const { return fork_status_.are_clones_final; }

 private:
  // The steps of one attempt to get a queue with a fork.
  void OpenQueue();
  void CheckPreviousFork();
  void ForkProgram();
  void AttachFork();
  void RetryAttempt(const absl::Status& error, TimePoint now);

  void WatchFork();
  void SendNextMessage();
  void RecordError(const absl::Status& error);

  QueueIo& io_;
  const Duration queue_timeout_;
  TaskLedger ledger_;
  absl::Status error_;
  bool has_started_ = false;  // The first fork has been attached.
  bool is_stopped_ = false;
  bool is_closed_ = false;
  bool is_released_ = false;      // No attempt has started since ReleaseQueue.
  std::string released_fork_id_;  // It has ended, so its removal does not concern the job.

  // The attempts since the start or the last loss.
  TimePoint attempt_time_ = TimePoint::max();  // Of the next one.
  TimePoint first_attempt_time_;
  TimePoint daemon_down_time_;
  bool has_temporary_error_ = false;

  // The current queue and fork.
  uint64_t generation_ = 0;
  bool is_attached_ = false;
  bool is_sending_ = false;
  bool has_sent_end_ = false;
  std::string fork_id_;
  ForkStatus fork_status_;
  uint32_t max_clone_id_ = 0;
};

}  // namespace flockfork
