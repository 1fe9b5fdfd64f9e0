// The interfaces between the state machines of this directory and a job's processes and files.
//
// No method blocks or runs a callback. Callbacks are events: the driver runs them one at a time,
// and calls JobController::Poll after each. An operation can stay unfinished for ever.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <string>

#include "base/time.h"

namespace flockfork {

template <typename Result>
using JobCallback = std::function<void(const Result&, TimePoint now)>;

// The outcome of a call on a task queue.
struct QueueResult {
  absl::Status status;
  bool is_lost = false;  // The daemon is down, or no longer has the queue.
  bool has_timed_out = false;
};

struct ForkStatus {
  uint32_t clone_count = 0;
  bool are_clones_final = false;
};

// The task queue in the daemon of the controller's host, and the fork that serves it.
class QueueIo {
 public:
  virtual ~QueueIo() = default;

  // The other methods apply to the queue that was opened last, until DropQueue.
  virtual void OpenQueue(JobCallback<QueueResult> on_finish) = 0;
  // Ends the queue's clones. `was_lost` is false if the queue has never served the job.
  virtual void DropQueue(bool was_lost) = 0;

  // Gives Cancelled if the fork was killed, NotFound if it was removed, and Unavailable if that is
  // unknown.
  virtual void CheckFork(const std::string& fork_id, JobCallback<absl::Status> on_finish) = 0;
  // Gives the fork's ID. `is_replacement` is true unless this is the job's first fork.
  virtual void ForkProgram(bool is_replacement,
                           JobCallback<absl::StatusOr<std::string>> on_finish) = 0;
  // `on_change` can run any number of times. An error means that the fork was killed or removed.
  virtual void WatchFork(const std::string& fork_id,
                         JobCallback<absl::StatusOr<ForkStatus>> on_change) = 0;
  virtual void AttachFork(const std::string& fork_id, JobCallback<QueueResult> on_finish) = 0;

  // Finishes once the queue has room. Each queue numbers its tasks from 0.
  virtual void SendTask(uint64_t task_id, JobCallback<QueueResult> on_finish) = 0;
  virtual void SendEndOfTasks(JobCallback<QueueResult> on_finish) = 0;
};

struct ProgramTraits {
  bool needs_split_check = false;
  bool is_resident = false;
  bool has_report_stream = false;  // Its reader can come arbitrarily late.
};

// The program, the input and the output. The steps that run tasks pass them through
// JobController::GetQueue.
class JobIo {
 public:
  using StatusCallback = JobCallback<absl::Status>;

  virtual ~JobIo() = default;

  // Waits for the fork point, refuses a program that cannot run this job, and prepares its files.
  virtual void PrepareProgram(JobCallback<absl::StatusOr<ProgramTraits>> on_finish) = 0;
  // Fails once FinishProgram can no longer succeed.
  virtual absl::Status CheckProgram() = 0;

  virtual void CheckSplit(StatusCallback on_finish) = 0;
  virtual void CutInput(StatusCallback on_finish) = 0;
  // Finishes once the output has all records, and the tasks are closed.
  virtual void CollectOutputs(StatusCallback on_finish) = 0;

  // Completes the files that a wrapper script can read. Gives whether the program can only exit
  // after the fork has ended.
  virtual void FinishMerge(JobCallback<absl::StatusOr<bool>> on_finish) = 0;
  // Lets the program exit, and makes the output complete and durable under its temporary name.
  virtual void FinishProgram(StatusCallback on_finish) = 0;
  virtual void CommitFiles(StatusCallback on_finish) = 0;

  // Ends the clones, and leaves the fork's outcome open.
  virtual void DeferOutcome(StatusCallback on_finish) = 0;
  // Ends the clones, and makes the fork succeed.
  virtual void ConfirmOutputs(StatusCallback on_finish) = 0;

  // Deletes the temporary files, and kills the program and the fork, unless `fork_id` is empty.
  // Other operations can be in progress.
  virtual void AbortJob(const std::string& fork_id, StatusCallback on_finish) = 0;
};

}  // namespace flockfork
