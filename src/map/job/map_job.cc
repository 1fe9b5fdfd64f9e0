#include "map/job/map_job.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <cstring>
#include <filesystem>
#include <future>
#include <iostream>
#include <thread>

#include "genomics/alignments/bam_lane.h"
#include "genomics/alignments/bam_read_groups.h"
#include "genomics/alignments/output_encoding.h"
#include "genomics/lanes/lane_paths.h"
#include "genomics/mergers/merged_files.h"
#include "map/collection/collection_directory.h"
#include "map/job/fork_watcher.h"
#include "map/job/independence_check.h"
#include "map/job/job_paths.h"
#include "map/job/job_report.h"
#include "map/job/option_names.h"
#include "map/job/progress_display.h"
#include "map/job/repeated_name_check.h"
#include "map/job/sample_tasks.h"
#include "map/job/sort_job.h"
#include "map/job/task_collector.h"
#include "map/parent/opened_file_check.h"
#include "map/resource_failure.h"
#include "map/stop_signals.h"
#include "output/cleanup_process.h"
#include "output/output_path.h"
#include "protocol/guest_protocol.h"
#include "store/fork_state.h"

namespace flockfork {
namespace {

constexpr Duration kProgressInterval = 200ms;
constexpr int kSignalExitStatusBase = 128;
// How long the last messages can delay the exit after a signal.
constexpr Duration kMessageTimeout = 3s;
// After the last output, clones are final within milliseconds unless their host hangs or is lost.
constexpr Duration kCloneExitTimeout = 500ms;
// How long idle clones and the snapshot stay for the outcome of a wrapper script, which can need
// their hosts or their memory.
constexpr Duration kConfirmationTimeout = 5s;

// Returns whether the report goes to a stream. The reader of a FIFO may open it only later.
absl::StatusOr<bool> ProbeReportPath(const std::string& path) {
  if (path.empty()) return false;
  if (std::error_code error; std::filesystem::is_fifo(path, error)) return true;
  FF_ASSIGN_OR_RETURN(const OutputFile file, OutputFile::Create(path));
  file.Discard();
  return file.IsStream();
}

map_protocol::ForkCommand MakeForkCommand(const MapOptions& options,
                                          const ff_task_queue_address& queue_address) {
  map_protocol::ForkParameters parameters{options.fork_options, options.fork_attributes,
                                          queue_address};
  // A standby could not save a job that loses its queue with the parent's host.
  parameters.attributes.flags |= FF_FORK_ELASTIC | FF_FORK_NO_STANDBY;
  const std::string output_name = std::filesystem::path(options.output_path).filename();
  output_name.copy(parameters.label.data(), parameters.label.size() - 1);
  return {parameters, options.clone_hosts};
}

// Each blocking activity has a thread, which shares ownership of the job and reports to state_. The
// main thread only supervises, so that it can clean up no matter where the others are blocked.
class MapJob : public std::enable_shared_from_this<MapJob> {
 public:
  MapJob(MapOptions options, AdminClient client, OutputFile output, OutputEncoding encoding,
         std::shared_ptr<CollectionDirectory> collection, bool is_report_stream)
      : options_(std::move(options)),
        client_(std::move(client)),
        output_(std::move(output)),
        encoding_(std::move(encoding)),
        collection_(std::move(collection)),
        is_report_stream_(is_report_stream) {
    if (!options_.is_sorted) return;
    encoding_.EnableSort();
    queue_.KeepIdleClones();
    sort_ = std::make_unique<SortJob>(queue_, state_, encoding_, output_, options_.output_path);
  }

  absl::StatusOr<int> RunJob(const ParentFactory& create_parent) {
    absl::Status status = StartJob(create_parent);
    state_.RecordError(status);
    std::thread display(&MapJob::DisplayProgress, this);
    if (status.ok()) status = SuperviseJob();
    state_.RecordError(status);
    if (status.ok()) status = CommitFiles();
    if (status.ok()) {
      state_.UpdateValue([](JobProgress& progress) { progress.is_committed = true; });
      state_.WaitUntil(std::not_fn(&JobProgress::is_confirmation_pending)).IgnoreError();
    }
    if (!status.ok()) status = AbortJob(UseOptionNames(status));
    exit_status_.set_value(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
    display.join();
    if (status.ok()) std::cerr << "flockfork: " + state_.ReadValue(FormatSummary) + "\n";
    if (signal_number_ != 0 && !status.ok()) {
      std::cerr << "flockfork: " << status.message() << '\n';
      return kSignalExitStatusBase + signal_number_;
    }
    FF_RETURN_IF_ERROR(status);
    return EXIT_SUCCESS;
  }

 private:
  void StartThread(std::function<absl::Status(MapJob&)> run) {
    std::thread([job = shared_from_this(), run = std::move(run)] {
      job->state_.RecordError(run(*job));
    }).detach();
  }

  void RecordTime(std::optional<TimePoint> JobTimeline::*step) {
    state_.UpdateValue([step](JobProgress& progress) { progress.timeline.*step = Clock::now(); });
  }

  absl::Status StartJob(const ParentFactory& create_parent) {
    BlockStopSignals();
    FF_ASSIGN_OR_RETURN(parent_, create_parent());
    FF_ASSIGN_OR_RETURN(cutter_, TaskCutter::Open(options_.input_values, ConvertBamLanes));
    state_.UpdateValue(
        [this](JobProgress& progress) { progress.input_count = cutter_->GetInputCount(); });
    StartThread(&MapJob::WatchSignals);
    StartThread(&MapJob::ProduceOutput);
    return absl::OkStatus();
  }

  absl::Status WatchSignals() {
    signal_number_ = WaitForStopSignal();
    state_.RecordError(
        absl::CancelledError(absl::StrCat("interrupted by SIG", sigabbrev_np(signal_number_))));
    const bool has_succeeded = exit_status_.get_future().get() == EXIT_SUCCESS;
    std::this_thread::sleep_for(kMessageTimeout);  // Standard error can be blocked.
    _exit(has_succeeded ? EXIT_SUCCESS : kSignalExitStatusBase + signal_number_);
  }

  absl::Status ProduceOutput() {
    FF_ASSIGN_OR_RETURN(const proto::ProgramDescription program, parent_->WaitForForkPoint());
    RecordTime(&JobTimeline::fork_point);
    if (program.input_count() != options_.input_values.size()) {
      return absl::InvalidArgumentError(
          program.input_count() == 1
              ? "the resident parent has one input, {}, but --input is given twice"
              : "the resident parent has two inputs, {1} and {2}; give --input for each mate");
    }
    const bool needs_split_check = !program.is_split_safe() && !options_.allow_split_dependence;
    if (needs_split_check && !options_.assumes_independence) {
      return MakeUnlistedCommandError(program);
    }
    FF_RETURN_IF_ERROR(StartMerge(program));
    FF_RETURN_IF_ERROR(StartClones(program));
    if (needs_split_check) {
      FF_ASSIGN_OR_RETURN(split_check_,
                          RunSplitCheck(program, options_.header_line_count, *cutter_, queue_));
      RecordTime(&JobTimeline::split_check_end);
    }
    const OutputMerger::Writer write = std::bind_front(&OutputFile::Write, &output_);
    FF_RETURN_IF_ERROR(RunTasks(program, write));
    FF_RETURN_IF_ERROR(parent_->FinishFileChecks());
    FF_RETURN_IF_ERROR(output_.PrepareCommit());
    SideEffects effects = state_.ReadValue(&JobProgress::side_effects);
    // A wrapper script can read the merged files.
    FF_ASSIGN_OR_RETURN(effects.log_text, merged_files_.CommitFiles());
    FF_RETURN_IF_ERROR(ScheduleConfirmation(program, effects));
    FF_ASSIGN_OR_RETURN(const std::string wrapper_output, parent_->FinishProgram(effects));
    FF_RETURN_IF_ERROR(encoding_.WriteTrailer(write, wrapper_output));
    RecordTime(&JobTimeline::merge_end);
    FF_RETURN_IF_ERROR(output_.PrepareCommit());
    RecordTime(&JobTimeline::end);
    if (is_report_stream_) {  // Not on the main thread, since it can block.
      FF_ASSIGN_OR_RETURN(OutputFile stream, OutputFile::Create(options_.report_path));
      FF_RETURN_IF_ERROR(stream.Write(state_.ReadValue(FormatJobReport)));
    }
    state_.UpdateValue([](JobProgress& progress) { progress.is_output_written = true; });
    return absl::OkStatus();
  }

  // The fork succeeds with the confirmation of its outputs, so that should follow the commit.
  absl::Status ScheduleConfirmation(const proto::ProgramDescription& program,
                                    const SideEffects& effects) {
    // The exit of such a parent waits for the end of the fork's snapshot.
    const bool waits_for_snapshot =
        program.is_in_container() || std::ranges::count(effects.removals, "", &Removal::path) > 0;
    const TimePoint deadline = Clock::now() + (waits_for_snapshot ? 0s : kConfirmationTimeout);
    state_.UpdateValue([](JobProgress& progress) { progress.is_confirmation_pending = true; });
    StartThread([deadline, is_resident = program.is_resident()](MapJob& job) -> absl::Status {
      FF_ASSIGN_OR_RETURN(const bool is_committed,
                          job.state_.WaitUntil(&JobProgress::is_committed, deadline));
      // A resident parent has no wrapper to wait for, and the janitor would watch the wrong host.
      if (!is_committed && !is_resident) job.queue_.DeferOutcome();
      FF_RETURN_IF_ERROR(job.state_.WaitUntil(&JobProgress::is_committed).status());
      absl::Status status = job.ConfirmOutputs();
      job.state_.UpdateValue(
          [](JobProgress& progress) { progress.is_confirmation_pending = false; });
      return status;
    });
    const auto knows_all_clones = [](const JobProgress& progress) {  // For the report.
      return std::ranges::all_of(progress.tasks, [&progress](const TaskRecord& task) {
        return std::cmp_less_equal(task.run.clone_id, progress.fork.clone_count);
      });
    };
    return state_.WaitUntil(knows_all_clones, Clock::now() + kCloneExitTimeout).status();
  }

  absl::Status ConfirmOutputs() {
    queue_.ConfirmOutputs();
    const auto are_clones_final = [](const JobProgress& progress) {
      return progress.fork.are_clones_final;
    };
    return state_.WaitUntil(are_clones_final, Clock::now() + kCloneExitTimeout).status();
  }

  absl::Status StartMerge(const proto::ProgramDescription& program) {
    MergeOptions options{options_.file_prefix, options_.collection_path.has_value(),
                         ListLanePaths(options_)};
    std::ranges::move(ListWrittenPaths(options_), std::back_inserter(options.job_paths));
    std::vector<std::string> bam_paths = ListLanePaths(options_);
    std::erase_if(bam_paths, [](const std::string& path) {
      std::error_code error;
      return !std::filesystem::is_regular_file(path, error) || !IsBamFile(path);
    });
    options.has_bam_input = !bam_paths.empty();
    FF_ASSIGN_OR_RETURN(std::vector<std::string> read_group_lines, ListBamReadGroups(bam_paths));
    if (options.has_bam_input) encoding_.EnableBamInput(std::move(read_group_lines));
    options.has_read_groups = !options_.read_group_values.empty();
    if (options.collects_files || !program.merge_plan().files().empty())
      queue_.EnableFileCollection(options.collects_files);
    encoding_.SetReadExtraction(GetReadExtraction(program.merge_plan()));
    return merged_files_.StartMerge(program, std::move(options));
  }

  absl::Status RunTasks(const proto::ProgramDescription& program,
                        const OutputMerger::Writer& write) {
    const std::string parent_output = MergedFiles::RestoreHeader(program);
    encoding_.SetParentOutput(parent_output);
    const uint64_t first_task_id = queue_.GetNextTaskId();
    StartThread([program](MapJob& job) { return job.SubmitTasks(program); });
    OutputMerger merger(write, options_.header_line_count);
    if (!encoding_.IsEnabled()) FF_RETURN_IF_ERROR(merger.AppendParentOutput(parent_output));
    const auto merge = [&](const TaskOutput& task, std::string_view output) -> absl::Status {
      if (task.has_second_pass && has_several_tasks_ && !options_.allow_split_dependence &&
          !program.second_pass_error().empty()) {
        return absl::FailedPreconditionError(program.second_pass_error());
      }
      FF_RETURN_IF_ERROR(merged_files_.AddTaskOutput(task));
      state_.UpdateValue([&task](JobProgress& progress) {
        progress.side_effects.has_match |= !task.has_no_match;
      });
      if (sort_ != nullptr) return sort_->AddTaskOutput(output);
      return encoding_.IsEnabled() ? encoding_.WriteTaskOutput(write, output)
                                   : merger.AppendTaskOutput(output);
    };
    FF_RETURN_IF_ERROR(CollectTaskOutputs(queue_, first_task_id, state_, merge, output_,
                                          std::bind_front(&MapJob::ConsumeTaskFile, this)));
    if (sort_ == nullptr) return absl::OkStatus();
    const bool is_unchecked = options_.allow_split_dependence && !program.is_split_safe();
    return sort_->WriteSortedOutput(program.is_nondeterministic() ||
                                    split_check_.has_varying_records || is_unchecked);
  }

  absl::Status ConsumeTaskFile(uint64_t task_index, const TaskFile& file) {
    if (!options_.collection_path.has_value() || merged_files_.HasMerger(file)) {
      return absl::OkStatus();  // merged_files_ receives the file in input order.
    }
    if (file.replaces_host_file && !IsSameFile(file.path, options_.output_path)) {
      state_.UpdateValue([&file](JobProgress& progress) {
        progress.side_effects.log_file_paths.insert(file.path);
      });
    }
    return collection_->WriteFile(task_index, file);
  }

  absl::Status StartClones(const proto::ProgramDescription& program) {
    cutter_->SetBatchBaseCount(program.batch_base_count());
    if (encoding_.HasSeveralReadGroups()) cutter_->EnableCutsAtLaneEnds();
    if (program.merge_plan().repeats_last_fasta_line()) cutter_->EnableBlankLinesAtFastaCuts();
    if (program.merge_plan().needs_read_names() && !options_.allow_split_dependence)
      cutter_->RequireReadNames();
    // A sorted job keeps idle hosts, which a job that writes its input may need.
    if (sort_ != nullptr) FF_RETURN_IF_ERROR(cutter_->PeekTask(0, {}).status());
    queue_.SetOutputCheck(
        std::bind_front(&OpenedFileCheck::CheckTaskOutput, OpenedFileCheck(*parent_)));
    FF_RETURN_IF_ERROR(queue_.OpenQueue(options_.fork_options.clone_count,
                                        program.batch_base_count(),
                                        std::bind_front(&MapJob::ForkProgram, this)));
    StartThread([](MapJob& job) {
      return job.queue_.RecoverFromRestarts(job.options_.fork_attributes.queue_timeout_ms * 1ms);
    });
    return absl::OkStatus();
  }

  // WatchFork misses a kill that arrives while this host's daemon is down.
  absl::Status CheckPreviousFork() {
    const std::string fork_id = state_.ReadValue(&JobProgress::fork_id);
    if (fork_id.empty()) return absl::OkStatus();
    const auto fork = client_.InspectFork(fork_id);
    if (absl::IsUnavailable(fork.status())) return fork.status();
    const bool is_removed = absl::IsNotFound(fork.status());
    if (!is_removed && (!fork.ok() || !IsKilledByRequest(fork->record()))) return absl::OkStatus();
    absl::Status error = is_removed ? fork.status() : absl::CancelledError("the fork was killed");
    state_.RecordError(error);
    return error;
  }

  absl::StatusOr<std::string> ForkProgram(const ff_task_queue_address& queue_address) {
    FF_RETURN_IF_ERROR(CheckPreviousFork());
    map_protocol::ForkCommand order = MakeForkCommand(options_, queue_address);
    if (!state_.ReadValue(&JobProgress::fork_id).empty())
      order.parameters.attributes.flags |= guest_protocol::kIgnoreDrain;
    FF_ASSIGN_OR_RETURN(std::string fork_id, parent_->ForkProgram(order));
    state_.UpdateValue([&fork_id](JobProgress& progress) {
      progress.fork_id = fork_id;
      progress.fork.clone_count = 0;
      progress.fork.are_clones_final = false;
      progress.fork.wait_reason.clear();
    });
    for (const auto watch : {WatchFork, WatchWaitReason}) {
      StartThread([=](MapJob& job) { return watch(job.client_, fork_id, job.state_); });
    }
    return fork_id;
  }

  absl::Status SubmitTasks(const proto::ProgramDescription& program) {
    FirstNameCheck first_name_check(program);
    RepeatedNameCheck name_check;
    for (bool is_last = false; !is_last;) {
      FF_ASSIGN_OR_RETURN(InputTask task, cutter_->CutTask({}));
      if (!options_.allow_split_dependence) FF_RETURN_IF_ERROR(first_name_check.AddTask(task));
      if (split_check_.relates_equal_names) FF_RETURN_IF_ERROR(name_check.AddTask(task));
      if (sort_ != nullptr) FF_RETURN_IF_ERROR(sort_->RetainInput(task));
      if (!task.is_last) has_several_tasks_ = true;
      encoding_.AddRequest(task);
      TaskRecord record{.first_record_index = task.first_record_index,
                        .record_count = task.record_count,
                        .lane_ranges = std::move(task.lane_ranges),
                        .progress_fraction = task.progress_fraction,
                        .precedes_sort = task.is_last && sort_ != nullptr};
      record.input_bytes = task.payload.CountBytes();
      state_.UpdateValue(
          [&record](JobProgress& progress) { progress.tasks.push_back(std::move(record)); });
      FF_RETURN_IF_ERROR(queue_.WaitForInputSpace());
      FF_RETURN_IF_ERROR(queue_.SubmitTask(task.payload));
      is_last = task.is_last;
    }
    RecordTime(&JobTimeline::planning_end);
    return sort_ == nullptr ? queue_.CloseTasks() : absl::OkStatus();
  }

  // Calls `run_step` periodically. Returns once all output is written, or with the first error.
  absl::Status RepeatUntilWritten(const std::function<absl::Status()>& run_step) {
    while (true) {
      FF_ASSIGN_OR_RETURN(const bool is_done, state_.WaitUntil(&JobProgress::is_output_written,
                                                               Clock::now() + kProgressInterval));
      if (is_done) return absl::OkStatus();
      FF_RETURN_IF_ERROR(run_step());
    }
  }

  absl::Status SuperviseJob() {
    return RepeatUntilWritten(std::bind_front(&JobParent::CheckProgram, parent_));
  }

  void DisplayProgress() {
    ProgressDisplay display(client_);
    const auto show_progress = [&] {
      display.ShowProgress(state_);
      return absl::OkStatus();
    };
    RepeatUntilWritten(show_progress).IgnoreError();
  }

  // Replaces no file until all are complete and durable.
  absl::Status CommitFiles() {
    if (!options_.report_path.empty() && !is_report_stream_) {
      FF_ASSIGN_OR_RETURN(report_, OutputFile::Create(options_.report_path));
      FF_RETURN_IF_ERROR(report_->Write(state_.ReadValue(FormatJobReport)));
      FF_RETURN_IF_ERROR(report_->PrepareCommit());
    }
    FF_RETURN_IF_ERROR(collection_->CommitFiles());
    merged_files_.KeepFiles();
    FF_RETURN_IF_ERROR(output_.Commit());
    if (sort_ != nullptr) FF_RETURN_IF_ERROR(sort_->GetIndex().CommitIndex());
    return report_.has_value() ? report_->Commit() : absl::OkStatus();
  }

  // Returns `error` with what the user needs to know about the fork.
  absl::Status AbortJob(const absl::Status& error) {
    output_.Discard();
    if (report_.has_value()) report_->Discard();
    collection_->DiscardFiles();
    merged_files_.DiscardFiles();
    if (sort_ != nullptr) sort_->GetIndex().DiscardIndex();
    const std::string fork_id = state_.ReadValue(&JobProgress::fork_id);
    // The fork would end with the queue, but until then its snapshot holds the program's segments.
    if (!fork_id.empty()) client_.KillFork(fork_id).IgnoreError();
    if (parent_ != nullptr) parent_->KillProgram();
    if (fork_id.empty()) return error;
    return {error.code(), absl::StrFormat("%s\n`flockfork logs %s` shows the clones' logs.",
                                          error.message(), fork_id)};
  }

  const MapOptions options_;
  const AdminClient client_;
  OutputFile output_;
  std::optional<OutputFile> report_;
  OutputEncoding encoding_;
  const std::shared_ptr<CollectionDirectory> collection_;
  const bool is_report_stream_;
  std::promise<int> exit_status_;  // Set once only messages remain to be written.
  MergedFiles merged_files_;
  JobState state_;
  std::shared_ptr<JobParent> parent_;
  std::unique_ptr<TaskCutter> cutter_;
  JobQueue queue_;
  SplitCheckResult split_check_;
  std::unique_ptr<SortJob> sort_;  // Null without --sort.
  std::atomic<bool> has_several_tasks_ = false;
  std::atomic<int> signal_number_ = 0;
};

}  // namespace

absl::StatusOr<int> RunMapJob(const MapOptions& options, AdminClient client,
                              const ParentFactory& create_parent) {
  FF_RETURN_IF_ERROR(CheckJobPaths(options));
  StartCleanupProcess();
  InstallResourceFailureHandlers();
  const size_t lane_count = SplitLanePaths(options.input_values.at(0)).size();
  FF_ASSIGN_OR_RETURN(std::vector<ReadGroup> read_groups,
                      ParseReadGroups(options.read_group_values, lane_count));
  const OutputFormat format = SelectOutputFormat(options.output_path);
  if (options.is_sorted && format != EncodingRequest::BAM) {
    return absl::InvalidArgumentError(
        absl::StrCat("--sort needs --output NAME.bam, not ", options.output_path));
  }
  OutputEncoding encoding(format, std::move(read_groups), options.header_line_count);
  const auto collection = std::make_shared<CollectionDirectory>();  // It can contain the output.
  if (options.collection_path.has_value()) {
    FF_RETURN_IF_ERROR(collection->CreateDirectory(*options.collection_path));
  }
  absl::Cleanup discard_collection = [&collection] { collection->DiscardFiles(); };
  FF_ASSIGN_OR_RETURN(const bool is_report_stream, ProbeReportPath(options.report_path));
  FF_ASSIGN_OR_RETURN(
      OutputFile output,
      OutputFile::Create(options.output_path, /*allows_gzip=*/format != EncodingRequest::TEXT));
  std::move(discard_collection).Cancel();
  return std::make_shared<MapJob>(options, std::move(client), std::move(output),
                                  std::move(encoding), collection, is_report_stream)
      ->RunJob(create_parent);
}

}  // namespace flockfork
