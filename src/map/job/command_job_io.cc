#include "map/job/command_job_io.h"

#include <future>
#include <iostream>
#include <thread>

#include "genomics/duplicates/duplicate_metrics.h"
#include "guest/cluster_handle.h"
#include "map/checks/independence_check.h"
#include "map/job/job_checks.h"
#include "map/job/job_paths.h"
#include "map/job/job_report.h"
#include "map/job/option_names.h"
#include "map/job/sample_tasks.h"
#include "output/output_path.h"

namespace flockfork {
namespace {

// A clone's running tasks and the next ones, of 12 million bases each.
constexpr uint64_t kRunningBasesPerClone = 100'000'000;
// No consumer can stall a sort, so its queue can be long enough for hosts with dozens of cores.
constexpr uint64_t kSortedRunningBasesPerClone = 500'000'000;
// Precedes the commit, so that a stream that takes no bytes fails the job.
constexpr std::string_view kReportStart = "{\n";
constexpr uint64_t kUnwrittenBytesPerClone = uint64_t{64} << 20;
constexpr uint64_t kRetainedBytesPerClone = uint64_t{2} << 30;

std::vector<std::string> ListLiveHostNames(const AdminClient& client) {
  std::vector<std::string> names;
  for (const auto& host : client.ListHosts().value_or(std::vector<proto::HostStatus>())) {
    if (host.is_up()) names.push_back(host.record().host().name());
  }
  return names;
}

}  // namespace

CommandJobIo::CommandJobIo(const MapOptions& options, const AdminClient& client, JobState& state,
                           JobDriver& driver, JobQueue& queue, JobDestinations destinations)
    : options_(options),
      client_(client),
      state_(state),
      driver_(driver),
      queue_(queue),
      output_(std::move(destinations.output)),
      encoding_(std::move(destinations.encoding)),
      collection_(std::move(destinations.collection)),
      side_streams_(std::move(destinations.side_streams)) {
  if (options_.is_sorted) encoding_.EnableSort(HasOutputIndex(options_));
  if (options_.marks_duplicates) encoding_.EnableDuplicateMarking();
  if (!options_.flagstat_path.empty()) encoding_.EnableFlagCounts();
  if (!options_.tag_conflict.empty()) {
    encoding_.SetTagConflict(options_.tag_conflict == "input" ? EncodingRequest::KEEP_INPUT_TAG
                                                              : EncodingRequest::KEEP_PROGRAM_TAG);
  }
}

absl::Status CommandJobIo::StartJob(const ParentFactory& create_parent) {
  if (RunsProgram()) input_guard_.RetainPaths(ListLanePaths(options_));
  FF_ASSIGN_OR_RETURN(parent_, create_parent());
  queue_.SetStorage(std::make_unique<JobStorage>(
      options_.data_path, options_.credentials,
      JobFileClient(guest::GetLocalSocketPath(), options_.recorder->GetFileToken())));
  if (options_.recorder->IsDetached()) {
    queue_.GetStorage().EnableInputFallback();
    queue_.EnableResultLogs(options_.recorder->GetEpoch() > 1 ? ListLiveHostNames(client_)
                                                              : std::vector<std::string>());
  }
  const FileFormat format = SelectFileFormat(options_);
  if (format == FileFormat::kCram)
    encoding_.EnableConversion(cram_output_.emplace(options_, queue_));
  if (format == FileFormat::kText && options_.is_sorted)
    encoding_.EnableConversion(sorted_sam_output_);
  state_.UpdateValue([this](JobProgress& progress) {
    progress.input_count = options_.input_values.size();
    progress.is_sorted = options_.is_sorted;
  });
  return absl::OkStatus();
}

absl::StatusOr<ProgramTraits> CommandJobIo::WaitForProgram() {
  FF_RETURN_IF_ERROR(input_.OpenLanes());
  pipeline_guard_.AddPipes(input_.GetLanes());
  if (RunsProgram()) input_guard_.RetainFiles(ListLanePaths(options_), queue_.GetStorage());
  FF_ASSIGN_OR_RETURN(program_, parent_->WaitForForkPoint());
  if (!program_.has_wrapper()) input_guard_.ReleaseFiles();
  is_wrapper_waiting_ = RunsProgram() && program_.has_wrapper();
  RecordTime(&JobTimeline::fork_point);
  FF_RETURN_IF_ERROR(CheckProgramFitsJob(program_, options_));
  options_.recorder->RequestCommitPermit();
  FF_RETURN_IF_ERROR(StartMerge());
  FF_RETURN_IF_ERROR(ConfigureTasks());
  return ProgramTraits{NeedsSplitCheck(program_, options_), program_.is_resident(),
                       side_streams_.contains(options_.report_path)};
}

absl::Status CommandJobIo::StartMerge() {
  MergeOptions options{options_.file_prefix, options_.collection_path.has_value(),
                       ListLanePaths(options_), options_.merged_paths, options_.has_own_program};
  std::ranges::move(ListWrittenPaths(options_), std::back_inserter(options.job_paths));
  const BamInputs& bam_inputs = input_.GetBamInputs();
  options.has_bam_input = bam_inputs.has_bam_lane;
  if (options.has_bam_input) {
    encoding_.EnableBamInput(bam_inputs.read_group_lines,
                             options.collects_files || HasResultFiles(program_.merge_plan()));
  }
  options.has_read_groups = !options_.read_group_values.empty();
  options.locks_paths = !options_.recorder->IsDetached();
  if (HasTaskFiles()) queue_.EnableFileCollection(options.collects_files);
  encoding_.SetReadExtraction(GetReadExtraction(program_.merge_plan()));
  const std::string parent_output = MergedFiles::RestoreHeader(program_);
  FF_RETURN_IF_ERROR(encoding_.SetParentOutput(parent_output));
  if (encoding_.IsEnabled()) {
    const proto::StoredBytes bytes = queue_.StoreSetting(parent_output);
    queue_.UpdateSettings([&](proto::JobSettings& job) { *job.mutable_parent_output() = bytes; });
  }
  return merged_files_.StartMerge(program_, std::move(options));
}

absl::Status CommandJobIo::ConfigureTasks() {
  input_.ConfigureCuts(program_, /*cuts_at_lane_ends=*/encoding_.HasSeveralReadGroups());
  // A job keeps its last clone, whose host the job that writes its input may need.
  if (options_.is_sorted && std::ranges::any_of(ListLanePaths(options_), IsStreamInput)) {
    FF_RETURN_IF_ERROR(input_.GetCutter().PeekTask(0, {}).status());
  }
  if (!options_.is_sorted) FF_RETURN_IF_ERROR(pipeline_guard_.WaitForFirstBytes());
  if (pipeline_guard_.HasPipes()) {
    std::thread(&PipelineGuard::SpoolWhileQueued, &pipeline_guard_).detach();
    std::thread([this] { pipeline_guard_.ReleaseForkWhileStarved(queue_); }).detach();
  }
  queue_.SetProgram(*parent_, program_.batch_base_count());
  output_driver_ = new OutputDriver(SelectOutputOptions(), queue_, state_, encoding_, *output_,
                                    std::bind_front(&CommandJobIo::ConsumeTask, this),
                                    std::bind_front(&CommandJobIo::CheckTask, this));
  return absl::OkStatus();
}

OutputOptions CommandJobIo::SelectOutputOptions() const {
  const uint64_t clone_count = options_.fork_options.clone_count;
  const uint64_t batch_cost = kBatchesPerClone * program_.batch_base_count();
  const uint64_t running_cost =
      options_.is_sorted ? kSortedRunningBasesPerClone : kRunningBasesPerClone;
  OutputOptions options{
      .is_sorted = options_.is_sorted,
      .clone_count = clone_count,
      .max_running_cost = clone_count * std::max(running_cost, batch_cost),
      .max_unwritten_bytes = clone_count * std::max(kUnwrittenBytesPerClone, batch_cost),
      .has_task_files = options_.is_sorted && (HasTaskFiles() || merged_files_.HasFiles()),
      .has_piped_task_files = merged_files_.HasPipe()};
  if (options_.marks_duplicates) options.optical_distance = options_.optical_distance;
  // With parts, a task can run again until the job ends. A stream's reads would have to stay, and
  // the task's merged files would come from another run than its output.
  const bool needs_sequential_writes =
      !options_.is_sorted && (HasTaskFiles() || queue_.GetStorage().HasInputWithoutLocation() ||
                              std::ranges::any_of(ListLanePaths(options_), IsStreamInput));
  const proto::Destination destination = output_->GetDestination();
  if (output_->GetStream() == nullptr && !needs_sequential_writes &&
      queue_.GetStorage().AllowsHostWrites(destination)) {
    options.part_limits = PartLimits::FromDestination(destination);
  }
  if (options.part_limits.has_value() || queue_.HasResultLogs()) {
    options.max_retained_bytes = clone_count * kRetainedBytesPerClone;
  }
  return options;
}

absl::Status CommandJobIo::RunSamples() {
  FF_ASSIGN_OR_RETURN(split_check_, RunSplitCheck(program_, options_.header_line_count,
                                                  input_.GetCutter(), queue_));
  RecordTime(&JobTimeline::split_check_end);
  return absl::OkStatus();
}

absl::Status CommandJobIo::SubmitTasks() {
  // A stream cannot start over if a repeated task aligns its reads differently.
  // No sample proves that a program is deterministic. For duplicates, even the order of a task's
  // records matters.
  const bool may_vary =
      options_.marks_duplicates || program_.is_nondeterministic() || !program_.is_split_safe();
  if (options_.is_sorted && may_vary && output_->GetStream() != nullptr) {
    FF_RETURN_IF_ERROR(output_->GetStream()->StartSpool());
  }
  if (cram_output_.has_value()) FF_RETURN_IF_ERROR(cram_output_->PrepareAlignTasks());
  input_.StartTasks(split_check_.relates_equal_names);
  for (bool is_last = false; !is_last;) {
    FF_ASSIGN_OR_RETURN(InputTask task, input_.CutTask());
    if (!task.is_last) has_several_tasks_ = true;
    encoding_.AddRequest(task);
    TaskRecord record{.first_record_index = task.first_record_index,
                      .record_count = task.record_count,
                      .lane_ranges = std::move(task.lane_ranges),
                      .progress_fraction = task.progress_fraction};
    record.input_bytes = task.payload.CountBytes();
    state_.UpdateValue(
        [&record](JobProgress& progress) { progress.tasks.push_back(std::move(record)); });
    is_last = task.is_last;
    FF_RETURN_IF_ERROR(output_driver_.load()->AddTask(std::move(task)));
  }
  RecordTime(&JobTimeline::planning_end);
  return absl::OkStatus();
}

absl::Status CommandJobIo::WaitForOutput() {
  FF_ASSIGN_OR_RETURN(index_, output_driver_.load()->WaitForOutput());
  FF_RETURN_IF_ERROR(queue_.CloseTasks());
  return output_->GetStream() != nullptr ? output_->GetStream()->FlushSpool() : absl::OkStatus();
}

absl::Status CommandJobIo::CheckTask(const TaskOutput& task) {
  if (task.has_second_pass && has_several_tasks_ && !options_.allow_split_dependence &&
      !program_.second_pass_error().empty()) {
    return absl::FailedPreconditionError(program_.second_pass_error());
  }
  const absl::MutexLock lock(&read_file_mutex_);
  return read_file_versions_.AddTask(task.read_files, program_);
}

absl::Status CommandJobIo::ConsumeTask(size_t task_index, const TaskOutput& task) {
  FF_RETURN_IF_ERROR(CheckTask(task));
  const bool is_repeat = task_index < state_.ReadValue(&JobProgress::written_task_count);
  if (is_repeat && task_index == 0) {
    FF_RETURN_IF_ERROR(merged_files_.RestartMerge());
    FF_RETURN_IF_ERROR(collection_->ClearFiles());
  }
  for (const auto* files : {&task.files, &task.temporary_files}) {
    for (const TaskFile& file : *files) FF_RETURN_IF_ERROR(ConsumeTaskFile(task_index, file));
  }
  FF_RETURN_IF_ERROR(merged_files_.AddTaskOutput(task));
  if (is_repeat) return absl::OkStatus();
  state_.UpdateValue([&task](JobProgress& progress) {
    TaskRecord& record = progress.tasks.at(progress.written_task_count++);
    record.output_bytes = task.text_bytes;
    record.usage = task.usage;
    SideEffects& effects = progress.side_effects;
    effects.has_match |= !task.has_no_match;
    effects.removals.insert(task.removals.begin(), task.removals.end());
    effects.log_file_paths.insert(task.log_file_paths.begin(), task.log_file_paths.end());
  });
  return absl::OkStatus();
}

absl::Status CommandJobIo::ConsumeTaskFile(uint64_t task_index, const TaskFile& file) {
  if (!options_.collection_path.has_value() || merged_files_.HasMerger(file)) {
    return absl::OkStatus();  // merged_files_ receives the file in input order.
  }
  if (file.replaces_host_file && !IsSameFile(file.path, options_.output_path)) {
    state_.UpdateValue(
        [&file](JobProgress& progress) { progress.side_effects.log_file_paths.insert(file.path); });
  }
  return collection_->WriteFile(task_index, file);
}

absl::StatusOr<bool> CommandJobIo::CommitMergedFiles() {
  FF_RETURN_IF_ERROR(queue_.GetStorage().CheckInputs());
  options_.recorder->RecordUsage(state_.ReadValue(CountWrittenReads),
                                 state_.ReadValue(ComputeJobUsage).cpu_us);
  FF_RETURN_IF_ERROR(options_.recorder->WaitForCommitPermit());
  // A wrapper that continues must find the merged files, and can delete the input.
  const bool is_early =
      program_.has_wrapper() && !program_.is_resident() && !options_.has_aligner_wrapper;
  if (is_early) FF_RETURN_IF_ERROR(output_->FlushOutput(encoding_.GetEndMarker()));
  side_effects_ = state_.ReadValue(&JobProgress::side_effects);
  const auto stage_file = [&](OutputFile& file, bool keeps_earlier_file) {
    return is_early ? output_->PublishEarlyFile(file)
                    : output_->StageFile(file, keeps_earlier_file);
  };
  FF_ASSIGN_OR_RETURN(side_effects_.log_text, merged_files_.FinishFiles(stage_file));
  if (is_early && RunsProgram()) {
    FF_RETURN_IF_ERROR(
        result_recovery_.PrepareRecovery(ListLanePaths(options_), queue_.GetStorage(),
                                         output_->GetDestination(), output_->GetStagedFiles()));
    result_recovery_.AddCollection(collection_->GetStagingPath());
  }
  // The exit of such a parent waits for the end of the fork's snapshot.
  return program_.is_in_container() ||
         std::ranges::count(side_effects_.removals, "", &Removal::path) > 0;
}

absl::Status CommandJobIo::CompleteOutput() {
  EndWrapperWait();
  // The tasks' deletions also precede the commit if the program has a background process.
  if (!program_.is_resident() && (program_.has_wrapper() || !side_effects_.removals.empty())) {
    input_guard_.RetainFiles(ListLanePaths(options_), queue_.GetStorage());
    input_guard_.ScheduleRestoration();
  }
  const absl::StatusOr<std::string> wrapper_output = parent_->FinishProgram(side_effects_);
  if (!wrapper_output.ok() && options_.file_prefix.has_value() && merged_files_.HasFiles()) {
    return {wrapper_output.status().code(),
            absl::StrCat(wrapper_output.status().message(),
                         "; with --file-prefix, a script finds merged files only at that prefix")};
  }
  FF_RETURN_IF_ERROR(wrapper_output.status());
  FF_RETURN_IF_ERROR(encoding_.WriteTrailer(std::bind_front(&OutputSink::WriteBytes, output_.get()),
                                            *wrapper_output));
  RecordTime(&JobTimeline::merge_end);
  OutputFile* const output_stream = output_->GetStream();
  FF_RETURN_IF_ERROR(output_stream != nullptr ? output_stream->PrepareCommit()
                                              : output_->PrepareCommit());
  RecordTime(&JobTimeline::end);
  // Before the commit, so that a signal can end the wait.
  if (side_streams_.contains(options_.report_path)) {
    FF_ASSIGN_OR_RETURN(report_stream_, OutputFile::Create(options_.report_path));
    FF_RETURN_IF_ERROR(report_stream_->Write(kReportStart));
  }
  return absl::OkStatus();
}

std::map<std::string, std::string> CommandJobIo::FormatStatistics() const {
  std::map<std::string, std::string> contents;
  if (!options_.duplicate_metrics_path.empty()) {
    contents[options_.duplicate_metrics_path] = FormatDuplicateMetrics(
        output_driver_.load()->SumDuplicateCounts(),
        std::filesystem::path(options_.output_path).filename(), options_.optical_distance);
  }
  if (!options_.flagstat_path.empty())
    contents[options_.flagstat_path] = encoding_.FormatFlagCounts();
  return contents;
}

absl::Status CommandJobIo::WriteSideStreams() {
  // Concurrently, since one process can read several FIFOs in any order.
  std::vector<std::future<absl::Status>> writes;
  for (const auto& entry : FormatStatistics()) {
    if (!side_streams_.contains(entry.first)) continue;
    writes.push_back(std::async(std::launch::async, [entry]() -> absl::Status {
      FF_ASSIGN_OR_RETURN(OutputFile stream, OutputFile::Create(entry.first));
      return stream.CommitContent(entry.second);
    }));
  }
  absl::Status status;
  if (std::optional<OutputFile> stream = std::exchange(report_stream_, std::nullopt)) {
    status = stream->CommitContent(state_.ReadValue(FormatJobReport).substr(kReportStart.size()));
  }
  for (std::future<absl::Status>& write : writes) status.Update(write.get());
  return AddContext(status, "the output is published");
}

// Replaces no file until all are complete and durable.
absl::Status CommandJobIo::RenameFiles() {
  if (!options_.report_path.empty() && !side_streams_.contains(options_.report_path)) {
    FF_RETURN_IF_ERROR(output_->StageFile(options_.report_path, state_.ReadValue(FormatJobReport)));
  }
  for (const auto& [path, content] : FormatStatistics()) {
    if (!side_streams_.contains(path)) FF_RETURN_IF_ERROR(output_->StageFile(path, content));
  }
  FF_RETURN_IF_ERROR(output_->StageIndex(std::move(index_)));
  FF_ASSIGN_OR_RETURN(const std::filesystem::path collection_path, collection_->StageFiles());
  result_recovery_.AddCollection(collection_path);
  output_->StageCollection(collection_path);
  options_.recorder->RecordCommit();
  FF_RETURN_IF_ERROR(output_->CommitOutput());
  result_recovery_.CancelRecovery();
  input_guard_.ReleaseFiles();
  queue_.GetStorage().GetLease().DeleteAllFiles();
  return AddContext(parent_->ApplyRemovals(), "the output is published");
}

absl::Status CommandJobIo::DiscardJob(const std::string& fork_id) {
  const absl::Status error = queue_.WaitForCondition([] { return true; });
  options_.recorder->RecordFailure(UseOptionNames(error));
  if (OutputDriver* const driver = output_driver_) driver->StopOutput();
  // The cleanup process resolves a commit that may have taken effect.
  const bool recovers_results = result_recovery_.StopPreparation() && !output_->MayBePublished();
  if (recovers_results) {
    EndProgram(fork_id);
    result_recovery_.RecoverResults(queue_.GetStorage(),
                                    std::bind_front(&OutputSink::CopyFlushedUpload, output_.get()));
  }
  merged_files_.DiscardFiles();  // No further file is staged after this.
  if (const absl::Status status = output_->DiscardOutput(); !status.ok()) {
    // The record of a detached job keeps the destination, so that a successor deletes it.
    if (options_.recorder->IsDetached()) options_.recorder->ExitForRetry(status);
    std::cerr << absl::StrCat("flockfork: the partial output can remain: ", status.message(), "\n");
  }
  collection_->DiscardFiles();
  if (!recovers_results) EndProgram(fork_id);
  if (parent_ == nullptr) return absl::OkStatus();
  queue_.GetStorage().GetLease().DeleteAllFiles();
  input_guard_.RestoreFiles();
  return absl::OkStatus();
}

void CommandJobIo::EndProgram(const std::string& fork_id) {
  // The fork would end with the queue, but until then its snapshot holds the program's segments.
  if (!fork_id.empty()) client_.KillFork(fork_id).IgnoreError();
  if (parent_ == nullptr) return;
  EndWrapperWait();
  parent_->KillProgram();
}

// A deletion during that wait is another process's, unless the loss of the parent has ended it.
void CommandJobIo::EndWrapperWait() {
  if (!is_wrapper_waiting_.exchange(false)) return;
  if (parent_->CheckProgram().ok()) {
    input_guard_.ReleaseFiles();
  } else {
    input_guard_.ScheduleRestoration();  // Its check also awaits a deletion in progress.
  }
}

void CommandJobIo::RecordTime(std::optional<TimePoint> JobTimeline::*step) {
  state_.UpdateValue([step](JobProgress& progress) { progress.timeline.*step = Clock::now(); });
}

}  // namespace flockfork
