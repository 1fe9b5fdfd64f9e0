#pragma once

#include <atomic>
#include <map>
#include <set>

#include "genomics/alignments/output_encoding.h"
#include "genomics/mergers/merged_files.h"
#include "map/checks/read_file_versions.h"
#include "map/checks/split_check.h"
#include "map/collection/collection_directory.h"
#include "map/job/cram_output.h"
#include "map/job/input_guard.h"
#include "map/job/job_input.h"
#include "map/job/job_queue.h"
#include "map/job/output_driver.h"
#include "map/job/pipeline_guard.h"
#include "map/job/sorted_sam_output.h"
#include "map/recovery/result_recovery.h"

namespace flockfork {

// What a job writes. It is opened before the program starts, so that a wrong path fails at once.
struct JobDestinations {
  std::unique_ptr<OutputSink> output;
  OutputEncoding encoding;
  std::shared_ptr<CollectionDirectory> collection;
  std::set<std::string> side_streams;  // The paths of the side outputs that are streams.
};

// Performs the operations of JobIo with the program and the files of `flockfork map`.
class CommandJobIo final : public JobIo {
 public:
  CommandJobIo(const MapOptions& options, const AdminClient& client, JobState& state,
               JobDriver& driver, JobQueue& queue, JobDestinations destinations);

  // Starts the program and opens the input. The calling process must have one thread.
  absl::Status StartJob(const ParentFactory& create_parent);
  // Whether a failed commit may have published the output.
  bool MayHavePublishedOutput() const {
    return output_->MayBePublished() && output_->GetStream() == nullptr;
  }
  // Call it once the job has succeeded. It blocks while a reader stalls.
  absl::Status WriteSideStreams();

  void PrepareProgram(JobCallback<absl::StatusOr<ProgramTraits>> on_finish) override {
    RunOnWorker(on_finish, &CommandJobIo::WaitForProgram);
  }
  absl::Status CheckProgram() override { return parent_->CheckProgram(); }
  void CheckSplit(StatusCallback on_finish) override {
    RunOnWorker(on_finish, &CommandJobIo::RunSamples);
  }
  void CutInput(StatusCallback on_finish) override {
    RunOnWorker(on_finish, &CommandJobIo::SubmitTasks);
  }
  void CollectOutputs(StatusCallback on_finish) override {
    RunOnWorker(on_finish, &CommandJobIo::WaitForOutput);
  }
  void FinishMerge(JobCallback<absl::StatusOr<bool>> on_finish) override {
    RunOnWorker(on_finish, &CommandJobIo::CommitMergedFiles);
  }
  void FinishProgram(StatusCallback on_finish) override {
    RunOnWorker(on_finish, &CommandJobIo::CompleteOutput);
  }
  void CommitFiles(StatusCallback on_finish) override {
    RunOnWorker(on_finish, &CommandJobIo::RenameFiles);
  }
  void DeferOutcome(StatusCallback on_finish) override {
    driver_.RunOnWorker(on_finish, [this] { return queue_.DeferOutcome(); });
  }
  void ConfirmOutputs(StatusCallback on_finish) override {
    driver_.RunOnWorker(on_finish, [this] { return queue_.ConfirmOutputs(); });
  }
  void AbortJob(const std::string& fork_id, StatusCallback on_finish) override {
    driver_.RunOnWorker(on_finish, [this, fork_id] { return DiscardJob(fork_id); });
  }

 private:
  template <typename Result>
  void RunOnWorker(const JobCallback<Result>& on_finish, Result (CommandJobIo::*operation)()) {
    driver_.RunOnWorker(on_finish, std::bind_front(operation, this));
  }

  absl::StatusOr<ProgramTraits> WaitForProgram();
  absl::Status StartMerge();
  absl::Status ConfigureTasks();
  OutputOptions SelectOutputOptions() const;
  bool RunsProgram() const { return options_.has_own_program && !options_.recorder->IsDetached(); }
  bool HasTaskFiles() const {
    return options_.collection_path.has_value() || !program_.merge_plan().files().empty();
  }
  absl::Status RunSamples();
  absl::Status SubmitTasks();
  absl::Status WaitForOutput();
  absl::Status CheckTask(const TaskOutput& task);
  absl::Status ConsumeTask(size_t task_index, const TaskOutput& task);
  absl::Status ConsumeTaskFile(uint64_t task_index, const TaskFile& file);
  absl::StatusOr<bool> CommitMergedFiles();
  absl::Status CompleteOutput();
  // Returns the duplication metrics and the flag counts, by their paths.
  std::map<std::string, std::string> FormatStatistics() const;
  absl::Status RenameFiles();
  absl::Status DiscardJob(const std::string& fork_id);
  void EndProgram(const std::string& fork_id);
  void EndWrapperWait();
  void RecordTime(std::optional<TimePoint> JobTimeline::*step);

  const MapOptions& options_;
  const AdminClient& client_;
  JobState& state_;
  JobDriver& driver_;
  JobQueue& queue_;

  const std::unique_ptr<OutputSink> output_;
  OutputIndex index_;
  OutputEncoding encoding_;
  std::optional<CramOutput> cram_output_;
  const SortedSamOutput sorted_sam_output_{queue_};
  const std::shared_ptr<CollectionDirectory> collection_;
  const std::set<std::string> side_streams_;
  std::optional<OutputFile> report_stream_;
  MergedFiles merged_files_;
  std::atomic<OutputDriver*> output_driver_ = nullptr;  // From the end of PrepareProgram on.

  std::shared_ptr<JobParent> parent_;
  proto::ProgramDescription program_;
  JobInput input_{options_, queue_};
  InputGuard input_guard_;
  ResultRecovery result_recovery_;
  std::atomic<bool> is_wrapper_waiting_ = false;
  PipelineGuard pipeline_guard_{client_, state_};
  SplitCheckResult split_check_;
  absl::Mutex read_file_mutex_;
  ReadFileVersions read_file_versions_ ABSL_GUARDED_BY(read_file_mutex_);
  std::atomic<bool> has_several_tasks_ = false;
  SideEffects side_effects_;
};

}  // namespace flockfork
