#include "map/map_job.h"

#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <iostream>
#include <memory>
#include <thread>

#include "map/clone_watcher.h"
#include "map/command_template.h"
#include "map/control_server.h"
#include "map/job/sample_forks.h"
#include "map/job/segment_cleanup.h"
#include "map/job/split_check.h"
#include "map/job_report.h"
#include "map/output/output_file.h"
#include "map/output/output_path.h"
#include "map/output/result_collector.h"
#include "map/output/stale_logs.h"
#include "map/profiles/named_files.h"
#include "map/slice_planner.h"

namespace flockfork {
namespace {

constexpr Duration kProgressInterval = 200ms;
constexpr int kScanNiceIncrement = 3;
constexpr int kSignalExitStatusBase = 128;

sigset_t MakeSignalSet(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  return signals;
}

absl::Status WriteReport(const std::string& path, const std::string& text) {
  FF_ASSIGN_OR_RETURN(OutputFile file, OutputFile::Create(path));
  absl::Status status = file.Write(text);
  if (status.ok()) status = file.Commit();
  if (!status.ok()) file.Discard();
  return status;
}

// Returns whether both paths name one regular file, which need not exist yet.
bool IsSameFile(const std::filesystem::path& path, const std::filesystem::path& other_path) {
  std::error_code error;
  if (exists(path, error))
    return is_regular_file(path, error) && equivalent(path, other_path, error);
  const absl::StatusOr<std::filesystem::path> real_path = ResolveOutputPath(path);
  return real_path.ok() && real_path == ResolveOutputPath(other_path);
}

absl::Status CheckPathsAreDistinct(const MapOptions& options) {
  const bool has_report_file = !options.report_path.empty() && options.report_path != "-";
  for (const std::string& path : options.input_paths) {
    if (IsSameFile(path, options.output_path)) {
      return absl::InvalidArgumentError(absl::StrCat("--output would overwrite the input ", path));
    }
    if (has_report_file && IsSameFile(path, options.report_path)) {
      return absl::InvalidArgumentError(absl::StrCat("--report would overwrite the input ", path));
    }
  }
  if (has_report_file && IsSameFile(options.report_path, options.output_path)) {
    return absl::InvalidArgumentError(
        absl::StrCat("--report would overwrite the output ", options.output_path));
  }
  return absl::OkStatus();
}

// Each blocking activity has a thread, which shares ownership of the job and reports to state_. The
// main thread only supervises, so that it can clean up no matter where the others are blocked.
class MapJob : public std::enable_shared_from_this<MapJob> {
 public:
  MapJob(MapOptions options, ExpandedCommand command, AdminClient client,
         std::vector<InputFile> inputs, OutputFile output)
      : options_(std::move(options)),
        command_(std::move(command)),
        client_(std::move(client)),
        inputs_(std::move(inputs)),
        output_(std::move(output)),
        state_(options_.shim_options.clone_count),
        server_(inputs_, command_.inputs, options_.profile_options, state_),
        sample_forks_(client_, server_, state_, options_.shim_options) {}

  absl::StatusOr<int> RunJob(const CommandExecutor& execute) {
    state_.RecordError(StartJob(execute));
    absl::Status status = SuperviseJob();
    status = status.ok() ? FinishJob() : AbortJob(status);
    server_.RemoveSocket();
    if (signal_number_ != 0 && !status.ok()) {
      std::cerr << "flockfork: " << status.message() << '\n';
      return kSignalExitStatusBase + signal_number_;
    }
    FF_RETURN_IF_ERROR(status);
    return EXIT_SUCCESS;
  }

 private:
  void StartThread(absl::Status (MapJob::*method)()) {
    std::thread([job = shared_from_this(), method] {
      job->state_.RecordError(std::invoke(method, *job));
    }).detach();
  }

  std::string GetForkId() const {
    return state_.ReadProgress([](const JobProgress& progress) { return progress.fork_id; });
  }

  void RecordTime(std::optional<TimePoint> JobTimeline::*step) {
    state_.UpdateProgress(
        [step](JobProgress& progress) { progress.timeline.*step = Clock::now(); });
  }

  absl::Status StartJob(const CommandExecutor& execute) {
    const sigset_t signals = MakeSignalSet({SIGINT, SIGTERM, SIGHUP, SIGPIPE});
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    FF_ASSIGN_OR_RETURN(const std::string socket_path, server_.CreateSocket());
    FF_RETURN_IF_ERROR(program_.Start(
        command_.arguments, {options_.shim_options, command_.inputs, socket_path}, execute));
    for (const auto method : {&MapJob::PlanInput, &MapJob::ServeRequests, &MapJob::WatchProgram,
                              &MapJob::WatchSignals, &MapJob::ProduceOutput}) {
      StartThread(method);
    }
    return absl::OkStatus();
  }

  absl::Status PlanInput() {
    // Applies to this thread and the one that it starts. The index load is a single thread that
    // delays every clone, so on a host with two cores it must not wait for the scan.
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kScanNiceIncrement);
    size_t slice_index = 0;
    return PlanSlices(inputs_, options_.shim_options.clone_count, [&](std::vector<Slice> slices) {
      state_.UpdateProgress([&](JobProgress& progress) {
        progress.slices[slice_index++].inputs = std::move(slices);
        progress.timeline.planning_end = Clock::now();
      });
    });
  }

  absl::Status ServeRequests() { return server_.ServeRequests(); }

  absl::Status WatchFork() { return WatchClones(client_, GetForkId(), state_); }

  absl::Status WatchParent() {
    server_.WaitForParentExit();
    return is_parent_released_ ? absl::OkStatus() : MakeParentLostError();
  }

  absl::Status WatchProgram() {
    const int wait_status = program_.WaitForExit();
    const std::string outcome =
        absl::StrCat(options_.command[0], " ", DescribeWaitStatus(wait_status));
    state_.UpdateProgress([&](JobProgress& progress) {
      progress.program_wait_status = wait_status;
      if (!progress.timeline.fork_point.has_value()) {
        progress.error.Update(absl::FailedPreconditionError(absl::StrCat(
            outcome, " before it reached its fork point",
            wait_status != 0 ? ""
                             : "; it must be dynamically linked and read the path that replaces "
                               "{} (see --fork-at and --fork-in)")));
      } else if (!is_parent_released_) {
        progress.error.Update(AddContext(MakeParentLostError(), outcome));
      } else if (wait_status != 0) {
        progress.error.Update(absl::UnknownError(outcome + " after the clones had finished"));
      }
    });
    return absl::OkStatus();
  }

  absl::Status WatchSignals() {
    // A blocked signal is delivered even if it is ignored, as SIGHUP is under nohup.
    sigset_t signals = MakeSignalSet({SIGINT, SIGTERM});
    struct sigaction action {};
    sigaction(SIGHUP, nullptr, &action);
    if (action.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);
    int signal_number = 0;
    FF_CHECK(sigwait(&signals, &signal_number) == 0);
    signal_number_ = signal_number;
    return absl::CancelledError(absl::StrCat("interrupted by SIG", sigabbrev_np(signal_number)));
  }

  absl::StatusOr<std::optional<InputSample>> ReadSample(size_t size_factor) const {
    std::vector<std::string> paths;
    for (const InputFile& input : inputs_) paths.push_back(input.GetPath());
    FF_ASSIGN_OR_RETURN(const auto cutter, TaskCutter::Open(paths));
    return ReadInputSample(*cutter, size_factor, {});
  }

  absl::StatusOr<std::string> MergeSampleOutputs(std::span<const std::string> outputs) const {
    std::string merged_output;
    const auto append = [&merged_output](std::string_view text) {
      merged_output += text;
      return absl::OkStatus();
    };
    OutputMerger merger(append, options_.header_line_count);
    FF_ASSIGN_OR_RETURN(const std::string parent_output, program_.ReadOutput(0));
    FF_RETURN_IF_ERROR(merger.AppendParentOutput(parent_output));
    for (const std::string& output : outputs) {
      merger.BeginSlice();
      FF_RETURN_IF_ERROR(merger.AppendSliceOutput(output));
      FF_RETURN_IF_ERROR(merger.EndSlice());
    }
    return merged_output;
  }

  // Fails if cutting the input would change the output of the parent, which must be ready.
  absl::Status CheckParentCommand() {
    if (options_.allow_split_dependence || state_.GetSliceCount() == 1) return absl::OkStatus();
    const ProcessDescription parent =
        state_.ReadProgress([](const JobProgress& progress) { return progress.parent_process; });
    if (IsVouchedCommand(parent, options_.profile_options)) return absl::OkStatus();
    const std::optional<std::string> repeated_input = DescribeRepeatedInput(parent);
    FF_RETURN_IF_ERROR(CheckSplitIndependence(
        std::bind_front(&MapJob::ReadSample, this),
        {.run_samples = std::bind_front(&SampleForks::RunSamples, &sample_forks_),
         .merge_outputs = std::bind_front(&MapJob::MergeSampleOutputs, this),
         .suspected_cause = repeated_input.value_or(DescribeNamedFiles(parent)),
         .has_repeated_input = repeated_input.has_value(),
         .read_limit_option = FindReadLimitOption(parent, options_.profile_options),
         .possible_limits = ListUnknownNumbers(parent, options_.profile_options)}));
    RecordTime(&JobTimeline::split_check_end);
    return absl::OkStatus();
  }

  absl::Status ProduceOutput() {
    FF_RETURN_IF_ERROR(state_.WaitForProgress(
        [](const JobProgress& progress) { return progress.is_parent_ready; }));
    FF_RETURN_IF_ERROR(CheckParentCommand());
    FF_RETURN_IF_ERROR(server_.ForkParent(/*samples=*/{}, options_.shim_options.fork_timeout_ms));
    StartThread(&MapJob::WatchFork);
    StartThread(&MapJob::WatchParent);

    OutputMerger merger(std::bind_front(&OutputFile::Write, &output_), options_.header_line_count);
    FF_ASSIGN_OR_RETURN(const std::string parent_output, program_.ReadOutput(0));
    FF_RETURN_IF_ERROR(merger.AppendParentOutput(parent_output));
    FF_RETURN_IF_ERROR(MergeResults(client_, GetForkId(), state_, merger, output_));
    FF_RETURN_IF_ERROR(RenameStaleLogFiles(
        server_.GetParentWorkingDirectory(),
        state_.ReadProgress([](const JobProgress& progress) { return progress.log_file_paths; })));

    // A wrapper script continues after the parent exits, and can still write or fail.
    is_parent_released_ = true;
    server_.ReleaseParent();
    FF_RETURN_IF_ERROR(state_.WaitForProgress(
        [](const JobProgress& progress) { return progress.program_wait_status.has_value(); }));
    FF_RETURN_IF_ERROR(program_.WaitForOutputEnd());
    FF_ASSIGN_OR_RETURN(const std::string wrapper_output,
                        program_.ReadOutput(parent_output.size()));
    FF_RETURN_IF_ERROR(output_.Write(wrapper_output));
    RecordTime(&JobTimeline::merge_end);
    return absl::OkStatus();
  }

  // Returns once all output is written, or with the first error.
  absl::Status SuperviseJob() {
    const bool is_terminal = isatty(STDERR_FILENO) != 0;
    bool has_progress_bar = false;
    while (!state_.WaitUntil(Clock::now() + kProgressInterval, [](const JobProgress& progress) {
      return !progress.error.ok() || progress.timeline.merge_end.has_value();
    })) {
      state_.RecordError(program_.CheckOutputSize());
      // Before the fork, the terminal shows the program's own messages.
      has_progress_bar = is_terminal && !GetForkId().empty();
      if (has_progress_bar) {
        std::cerr << '\r' + state_.ReadProgress([](const JobProgress& progress) {
          return FormatProgressBar(progress, Clock::now());
        }) + "\x1b[K";
      }
    }
    if (has_progress_bar) std::cerr << "\r\x1b[K";
    return state_.ReadProgress([](const JobProgress& progress) {
      return progress.timeline.merge_end.has_value() ? absl::OkStatus() : progress.error;
    });
  }

  absl::Status FinishJob() {
    if (const absl::Status status = output_.Commit(); !status.ok()) return AbortJob(status);
    if (const absl::Status status = client_.FreeResults(GetForkId()); !status.ok()) {
      std::cerr << "flockfork: warning: the output is complete, but the slices are still stored; "
                << "run `flockfork remove " << GetForkId() << "`: " << status.message() << '\n';
    }
    RecordTime(&JobTimeline::end);
    if (options_.report_path.empty()) return absl::OkStatus();
    return WriteReport(options_.report_path, state_.ReadProgress(FormatJobReport));
  }

  // Returns `error` with what the user needs to know about the fork.
  absl::Status AbortJob(const absl::Status& error) {
    output_.Discard();
    // A fork in progress can commit without its parent, so its clones need to be ended by ID.
    server_.WaitForForkOutcome();
    sample_forks_.RemoveLatestFork();
    const std::string fork_id = GetForkId();
    const absl::Status kill_status = fork_id.empty() ? absl::OkStatus() : client_.KillFork(fork_id);
    program_.KillProcesses();
    // The killed program cannot run its cleanup, and a segment may be only partly loaded.
    RemoveCreatedSegments(
        state_.ReadProgress([](const JobProgress& progress) { return progress.program_pids; }),
        start_time_);
    if (fork_id.empty()) return error;
    return {error.code(),
            absl::StrFormat("%s\nThe clones of fork %s %s. `flockfork logs` shows their logs, and "
                            "`flockfork remove` deletes their stored output.",
                            error.message(), fork_id,
                            kill_status.ok() ? "were ended"
                                             : absl::StrCat("could not be ended (",
                                                            kill_status.message(), ")"))};
  }

  const MapOptions options_;
  const ExpandedCommand command_;
  const AdminClient client_;
  const std::vector<InputFile> inputs_;
  const std::time_t start_time_ = std::time(nullptr);
  OutputFile output_;
  JobState state_;
  ControlServer server_;
  const SampleForks sample_forks_;
  ProgramProcess program_;
  std::atomic<bool> is_parent_released_ = false;
  std::atomic<int> signal_number_ = 0;
};

}  // namespace

absl::StatusOr<int> RunMapJob(const MapOptions& options, AdminClient client,
                              const CommandExecutor& execute) {
  std::vector<InputFile> inputs;
  for (const std::string& path : options.input_paths) {
    FF_ASSIGN_OR_RETURN(InputFile input, InputFile::Open(path));
    inputs.push_back(std::move(input));
  }
  FF_RETURN_IF_ERROR(CheckPathsAreDistinct(options));
  FF_ASSIGN_OR_RETURN(const ExpandedCommand command,
                      ExpandCommand(options.command, options.input_paths));
  FF_ASSIGN_OR_RETURN(
      OutputFile output,
      OutputFile::Create(options.output_path, /*allows_gzip=*/options.header_line_count == 0));
  return std::make_shared<MapJob>(options, command, std::move(client), std::move(inputs),
                                  std::move(output))
      ->RunJob(execute);
}

}  // namespace flockfork
