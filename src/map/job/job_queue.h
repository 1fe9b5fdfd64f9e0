#pragma once

#include <map>
#include <memory>

#include "flockfork.h"
#include "genomics/reads/payload_spool.h"
#include "guest/malloc_ptr.h"
#include "map/job/job_driver.h"
#include "map/job/job_state.h"
#include "map/job/map_job.h"
#include "protocol/map/task_output.h"
#include "protocol/task_protocol.h"

namespace flockfork {

// The outcome of a task. Receiving into it again reuses its buffer.
struct ReceivedTask {
  uint64_t task_id = 0;
  absl::Status failure;  // Aborted if the program failed on this task.
  TaskOutput output;     // Refers to `buffer`.
  ff_task_run run{};
  guest::MallocPtr<char> buffer;
  size_t buffer_bytes = 0;
};

// Performs the operations of QueueIo with this host's daemon, and gives the job's threads blocking
// access to the QueueController. It retains each input until the task's output is accepted. One
// thread at a time can submit, and one can receive.
class JobQueue final : public QueueIo {
 public:
  JobQueue(const MapOptions& options, const AdminClient& client, JobState& state, JobDriver& driver)
      : options_(options), client_(client), state_(state), driver_(driver) {}

  // Call these three before OpenQueue. `batch_base_count` is as for TaskCutter.
  void SetProgram(JobParent& parent, uint64_t batch_base_count);
  // The outputs then include the tasks' files.
  void EnableFileCollection(bool includes_temporary_files);

  // Whether the retained inputs are below their limit. Only ReceiveTask frees them, so the thread
  // that receives must not wait for that.
  bool HasInputSpace() const;
  absl::Status WaitForInputSpace() const;

  // Waits while the daemon's queue is full.
  absl::Status SubmitTask(const TaskPayload& payload);
  uint64_t GetNextTaskId() const;
  void CloseTasks();

  // Outputs arrive in the order of their tasks, and a failure at once. Returns false after the
  // last.
  absl::StatusOr<bool> ReceiveTask(ReceivedTask& task);
  // Makes the waits of all threads fail with `error`, unless that is OK.
  void FailJob(const absl::Status& error) { driver_.FailJob(error); }

  // These block, and have the effects of JobIo's methods. The loss of the queue is no error.
  absl::Status ConfirmOutputs() const;
  absl::Status DeferOutcome() const;

  void OpenQueue(JobCallback<QueueResult> on_finish) override;
  void DropQueue(bool was_lost) override;
  void CheckFork(const std::string& fork_id, JobCallback<absl::Status> on_finish) override;
  void ForkProgram(bool is_replacement,
                   JobCallback<absl::StatusOr<std::string>> on_finish) override;
  void WatchFork(const std::string& fork_id,
                 JobCallback<absl::StatusOr<ForkStatus>> on_change) override;
  void AttachFork(const std::string& fork_id, JobCallback<QueueResult> on_finish) override;
  void SendTask(uint64_t task_id, JobCallback<QueueResult> on_finish) override;
  void SendEndOfTasks(JobCallback<QueueResult> on_finish) override;

 private:
  using Handle = std::shared_ptr<ff_cluster>;

  bool IsBelowInputLimit(const QueueController& queue) const {
    return queue.GetLedger().GetPendingBytes() < max_retained_bytes_;
  }
  Handle GetHandle() const;
  QueueResult SendPayload(const Handle& handle, const TaskPayload& payload) const;

  const MapOptions& options_;
  const AdminClient& client_;
  JobState& state_;
  JobDriver& driver_;

  JobParent* parent_ = nullptr;
  ff_task_queue_options queue_options_{};
  uint64_t max_retained_bytes_ = 0;
  std::string collection_request_;

  // The driver's mutex guards these.
  Handle handle_;
  ff_task_queue_address address_{};
  std::string first_fork_id_;
  std::map<uint64_t, StoredPayload> retained_inputs_;
  std::map<uint64_t, TaskPayload> unsent_inputs_;  // Unlike the former, these need no file read.
};

}  // namespace flockfork
