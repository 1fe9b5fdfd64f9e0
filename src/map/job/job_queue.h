#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "flockfork.h"
#include "genomics/reads/task_payload.h"
#include "job_output/result_log.h"
#include "map/job/job_driver.h"
#include "map/job/job_state.h"
#include "map/job/map_job.h"
#include "proto/map_output.pb.h"
#include "protocol/task_class.h"
#include "protocol/task_protocol.h"
#include "storage/job_storage.h"

namespace flockfork {

// Of a program whose tasks are its own batches, a clone has this many unfinished.
inline constexpr uint64_t kBatchesPerClone = 4;

// The outcome of a task.
struct ReceivedTask {
  absl::Status failure;  // Aborted if the task has failed for good.
  std::string output;
  ff_task_run run{};
};

using TaskCallback = std::function<void(ReceivedTask)>;

// Runs the tasks of all parts of a job on its clones. It performs the operations of QueueIo with
// this host's daemon, and retains each payload until the task has finished. Thread-safe.
class JobQueue final : public QueueIo {
 public:
  JobQueue(const MapOptions& options, const AdminClient& client, JobState& state, JobDriver& driver)
      : options_(options), client_(client), state_(state), driver_(driver) {}

  // Call it first.
  void SetStorage(std::unique_ptr<JobStorage> storage) { storage_ = std::move(storage); }
  JobStorage& GetStorage() const { return *storage_; }
  // Call it before the first task. Workers then log their results, and each result that an earlier
  // controller of the job has left on `hosts` finishes one equal task at once.
  void EnableResultLogs(std::span<const std::string> hosts);
  bool HasResultLogs() const { return logs_results_; }
  // Returns `value` for a field of the settings. A large one goes to a job file of this host.
  proto::StoredBytes StoreSetting(std::string_view value);
  void UpdateSettings(const std::function<void(proto::JobSettings&)>& update) {
    UpdateCondition([&] { update(settings_); });
  }

  // Call these two before OpenQueue. `batch_base_count` is as for TaskCutter.
  void SetProgram(JobParent& parent, uint64_t batch_base_count);
  // The outputs then include the tasks' files.
  void EnableFileCollection(bool includes_temporary_files);

  // Does not block, and can precede the fork. Unless the job fails or the tasks are closed,
  // `on_finish` runs once, on a thread that it must not block. Tasks finish in any order. They are
  // equal if they have the same `content_key`, or without one, the same payload. A write task
  // still finishes after the job has failed.
  void SubmitTask(TaskClass task_class, TaskPayload payload, TaskCallback on_finish,
                  std::string_view content_key = {});
  bool IsIdle() const { return driver_.ReadQueue(&QueueController::IsIdle); }
  // Ends the fork if no task is unfinished. The next task forks again.
  void ReleaseIdleFork();
  // Waits for all tasks.
  absl::Status CloseTasks();

  // Returns once `predicate` is true, or with the job's error. Only UpdateCondition may change what
  // `predicate` reads.
  absl::Status WaitForCondition(const std::function<bool()>& predicate) const {
    return driver_.WaitForQueue([&](const QueueController& /*queue*/) { return predicate(); });
  }
  void UpdateCondition(const std::function<void()>& update) {
    driver_.HandleEvent([&](JobController& /*controller*/) { update(); });
  }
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

  struct PendingTask {
    TaskClass task_class;
    TaskPayload payload;
    TaskCallback on_finish;
    proto::JobSettings settings;  // Those that are fixed at the submission.
    // The key of its last transmission. The task's copy for SendPayload shares it.
    std::shared_ptr<std::atomic<size_t>> key_hash = std::make_shared<std::atomic<size_t>>();
    int renewal_count = 0;
  };

  Handle GetHandle() const;
  QueueResult SendPayload(const Handle& handle, const PendingTask& task) const;
  // Queues a failed `task` again if the storage keys have been renewed since it was sent.
  bool RetryWithNewKeys(PendingTask& task);
  absl::Status ReceiveTasks();

  const MapOptions& options_;
  const AdminClient& client_;
  JobState& state_;
  JobDriver& driver_;

  JobParent* parent_ = nullptr;
  ff_task_queue_options queue_options_{};
  std::unique_ptr<JobStorage> storage_;
  bool logs_results_ = false;
  std::string collection_request_;

  // The driver's mutex guards these.
  Handle handle_;
  ff_task_queue_address address_{};
  std::string first_fork_id_;
  std::map<uint64_t, PendingTask> pending_tasks_;
  proto::JobSettings settings_;
  std::map<std::string, RecoveredResult> recovered_results_;
  uint64_t released_generation_ = 0;
  bool has_received_end_ = false;
};

}  // namespace flockfork
