#pragma once

#include "job_output/output_controller.h"
#include "map/job/job_queue.h"
#include "map/output/output_assembler.h"

namespace flockfork {

// Runs an OutputController with the job's queue, and a detached thread for each blocking operation.
// It must never be destroyed. Thread-safe.
class OutputDriver final : private OutputIo {
 public:
  // Gets the details of a repeated alignment task before its output is used. Calls can overlap
  // with each other and with the TaskConsumer.
  using TaskChecker = std::function<absl::Status(const TaskOutput& details)>;

  OutputDriver(const OutputOptions& options, JobQueue& queue, JobState& state,
               OutputEncoding& encoding, OutputSink& sink,
               OutputAssembler::TaskConsumer consume_task, TaskChecker check_task);

  // Takes the alignment tasks in their order. Waits while too many are unfinished or unwritten.
  absl::Status AddTask(InputTask task);
  // Returns once the sink has all outputs.
  absl::StatusOr<OutputIndex> WaitForOutput();
  // Call it after WaitForOutput.
  proto::DuplicateCounts SumDuplicateCounts();
  // Starts no further operation, and waits briefly for the running writes to an upload.
  void StopOutput();

 private:
  void SetReadPolicy(const proto::ReadPolicy& policy) override;
  void ExcludeWorker(uint64_t worker_id) override;
  void RunAlignTask(size_t task_index, bool is_repeat, SummaryCallback on_finish) override;
  void RunPartitionTask(proto::PartitionRequest request, SummaryCallback on_finish) override;
  void RunMergeTask(proto::MergeRequest request, const std::string& content_key,
                    SummaryCallback on_finish) override;
  void WritePart(proto::WriteRequest request, bool is_local, SummaryCallback on_finish) override;
  void LoadOutput(LoadedOutput output, std::function<void(LoadedOutput)> on_finish) override;
  void ReloadTaskFiles(size_t task_index, SharedSummary summary,
                       SummaryCallback on_finish) override;
  void AppendOutput(LoadedOutput output, std::function<void(std::string)> on_finish) override;
  void AppendTail(std::vector<proto::PartReceipt> receipts, proto::WriteRequest tail,
                  SummaryCallback on_finish) override;
  void RestartOutput(size_t index, std::function<void()> on_finish) override;
  void RemoveFile(const proto::JobFileName& name) override;
  void ReleaseSpooledInput(size_t task_index) override;
  void ReleaseInput(size_t task_index) override;

  using FileReader = std::function<absl::Status(const JobFileReadOptions&)>;

  void HandleEvent(const std::function<void()>& handle_event);
  // An error of `operation` fails the job.
  void StartThread(std::function<absl::Status()> operation);
  // `description` names the task in its error.
  TaskCallback MakeTaskCallback(std::string description, SummaryCallback on_finish);
  // Calls `on_finish` with `summary`, or with the failure to load the details for check_task_.
  void CheckRepeatedTask(const SharedSummary& summary, const SummaryCallback& on_finish);
  // Returns null if `read_files` succeeds, or else the summary that names the lost files.
  absl::StatusOr<SharedSummary> TryRead(const FileReader& read_files);
  // Gives up the worker of `report`. Fails instead if it is that of the fork's last clone.
  absl::Status HandleFullDisk(const proto::TaskSummary& report);
  // Returns those of the current fork. Requires mutex_.
  std::set<uint64_t>& GetExcludedWorkerIds();
  void ProbeHosts();
  void AnnounceUpload();
  std::string DescribeTask(size_t task_index) const;

  const bool is_sorted_;
  const size_t max_clone_count_;
  JobQueue& queue_;
  JobState& state_;
  OutputSink& sink_;
  const JobFileClient client_ = queue_.GetStorage().GetLease().GetClient();
  OutputAssembler assembler_;
  const TaskChecker check_task_;
  std::atomic<Duration> read_timeout_;

  // Guards the rest. The controller calls the methods of OutputIo with it.
  absl::Mutex mutex_;
  ConditionVariable changed_;
  OutputController controller_;
  std::deque<TaskPayload> payloads_ ABSL_GUARDED_BY(mutex_);
  std::map<size_t, int> loss_counts_;  // By task.
  std::map<std::string, std::set<uint64_t>> excluded_worker_ids_by_fork_;
  size_t running_upload_count_ = 0;
  int max_silent_loss_count_ = 8;
  std::map<std::string, proto::JobFileName> last_run_files_;  // By host.
};

}  // namespace flockfork
