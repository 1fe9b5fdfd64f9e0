#pragma once

#include "job_output/duplicate_planner.h"
#include "job_output/part_scheduler.h"
#include "job_output/shuffle_planner.h"

namespace flockfork {

struct OutputOptions {
  bool is_sorted = false;
  std::optional<uint32_t> optical_distance;  // Set if a sorted job marks duplicates.
  // Without limits, no part is planned, and AppendOutput writes each output.
  std::optional<PartLimits> part_limits;
  size_t clone_count = 1;
  // In the unit of AddTask's `cost`, for the alignment tasks that have never finished.
  uint64_t max_running_cost = 1;
  // For the stored outputs of alignment tasks that are not written yet.
  uint64_t max_unwritten_bytes = 1;
  // For the written outputs whose files stay, so that a new staging file needs no new runs.
  uint64_t max_retained_bytes = 0;
  // The details of a sorted job's tasks have files, which must come from the output's runs.
  bool has_task_files = false;
  // They cannot be replaced, so a repeated task with the same records counts as equal.
  bool has_piped_task_files = false;
};

struct SortProgress {
  size_t lost_task_count = 0;  // The alignment tasks that are running again.
  size_t recomputed_task_count = 0;
  // The other counts are 0 until all alignment tasks have finished.
  size_t decision_count = 0;
  size_t finished_decision_count = 0;
  size_t range_count = 0;
  size_t written_range_count = 0;
};

// A sans-IO state machine that takes a job's alignment tasks to its complete output. It handles
// only the names, sizes and digests of their data. Not thread-safe.
//
// One rule covers recovery: an operation names the files that it cannot read, and their tasks run
// again. If that changes bytes that already have an offset, the output starts over.
class OutputController {
 public:
  OutputController(const OutputOptions& options, OutputIo& io);

  bool CanAddTask() const;
  // Runs the next alignment task. `cost` stands for the size of its input.
  void AddTask(uint64_t cost, bool is_last);
  // Returns a callback for the failure of a read of job files that starts now.
  SummaryCallback StartProbe();

  // Once this is true, or there is an error, no further operation starts.
  bool IsComplete() const { return is_complete_; }
  const absl::Status& GetError() const { return error_; }
  void StopOutput(const absl::Status& error) { error_.Update(error); }

  SortProgress GetSortProgress() const;
  // Returns the terms of the duplication metrics. Requires IsComplete.
  std::vector<const proto::DuplicateCounts*> ListDuplicateCounts() const;

 private:
  // What an alignment task adds to the limits, until its output is written.
  struct Charge {
    uint64_t cost = 0;
    uint64_t stored_bytes = 0;
  };

  size_t GetTaskCount() const { return charges_.size(); }
  // Whether the output has sorted runs instead of bytes of the job's output.
  bool HasRuns(size_t index) const { return options_.is_sorted && index < GetTaskCount(); }
  bool IsWrittenInParts(size_t index) const { return parts_.has_value() && !HasRuns(index); }

  // Starts the operations that are due. Each event ends with it.
  void StartOperations();
  void StartShuffle();
  void StartAlignTask(size_t index);
  void StartMissingTasks();
  void StartMergeTask(size_t index);
  void StartLoads();
  void StartAppend();
  void StartFileReload();
  void StartWrites();
  void StartRestart();
  void FinishOutput();

  void HandleResult(size_t index, SharedSummary summary);
  void HandleFailure(const proto::TaskSummary& report, uint64_t start_time);
  void DiscardRanges(size_t changed_index);
  void DiscardWrittenBytes(size_t changed_index);
  void ReplaceUpload(const proto::TaskSummary::Failure& failure);
  void FindMissingOutputs();
  void ReleaseWrittenOutputs();
  void RemoveOutput(size_t index);
  void ResetParts();

  OutputOptions options_;
  OutputIo& io_;
  LossTracker losses_{io_};
  std::deque<Producer> outputs_;
  std::optional<ShufflePlanner> shuffle_;  // Once all alignment tasks are appended.
  std::optional<DuplicatePlanner> duplicates_;
  std::optional<PartScheduler> parts_;
  absl::Status error_;
  bool has_last_task_ = false;
  bool is_complete_ = false;

  std::vector<Charge> charges_;
  Charge unwritten_charge_;
  uint64_t running_cost_ = 0;
  uint64_t retained_bytes_ = 0;
  uint64_t retained_inline_bytes_ = 0;

  std::set<size_t> missing_indexes_;  // Of the outputs that are needed, and have no running task.
  size_t running_merge_count_ = 0;
  size_t running_repeat_count_ = 0;
  size_t recomputed_task_count_ = 0;
  uint64_t record_version_ = 0;  // Changes with the records of any run.

  // Each of these counts is a prefix of the outputs.
  size_t appended_count_ = 0;  // Includes one whose AppendOutput is in progress.
  size_t discharged_count_ = 0;
  size_t written_count_ = 0;
  std::map<size_t, std::shared_ptr<std::optional<LoadedOutput>>>
      loads_;  // Empty while in progress.
  // The next task of a pass of ReloadTaskFiles. Unset while the files are those of the last runs.
  std::optional<size_t> reload_index_;
  uint64_t reload_count_ = 0;
  bool is_reloading_ = false;
  bool is_destination_busy_ = false;
  uint64_t restart_count_ = 0;
  int lost_upload_count_ = 0;
  std::optional<size_t> restart_cause_;  // The argument of a RestartOutput that is due.
};

}  // namespace flockfork
