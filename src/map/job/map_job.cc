#include "map/job/map_job.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <cstring>
#include <filesystem>
#include <future>
#include <iostream>
#include <thread>

#include "client/job_states.h"
#include "map/job/command_job_io.h"
#include "map/job/file_options.h"
#include "map/job/job_checks.h"
#include "map/job/job_paths.h"
#include "map/job/job_report.h"
#include "map/job/option_names.h"
#include "map/job/progress_display.h"
#include "map/resource_failure.h"
#include "map/stop_signals.h"
#include "output/cleanup_process.h"
#include "storage/url.h"

namespace flockfork {
namespace {

constexpr Duration kProgressInterval = 200ms;
constexpr int kSignalExitStatusBase = 128;
// How long the last messages can delay the exit after a signal.
constexpr Duration kMessageTimeout = 3s;

// Returns whether `path` is a stream. The reader of a FIFO may open it only later.
absl::StatusOr<bool> ProbeSideOutput(const std::string& path) {
  if (path.empty() || IsUrl(path)) return false;
  if (std::error_code error; std::filesystem::is_fifo(path, error)) return true;
  FF_ASSIGN_OR_RETURN(const OutputFile file, OutputFile::Create(path));
  file.Discard();
  return file.IsStream();
}

// Connects a JobController to the command's signals and standard error.
class MapJob {
 public:
  MapJob(MapOptions options, AdminClient client, JobDestinations destinations)
      : options_(std::move(options)),
        client_(std::move(client)),
        io_(options_, client_, state_, driver_, queue_, std::move(destinations)),
        controller_({options_.fork_attributes.queue_timeout_ms * 1ms}, io_, queue_) {}

  absl::StatusOr<int> RunJob(const ParentFactory& create_parent) {
    BlockStopSignals();
    state_.UpdateValue(
        [this](JobProgress& progress) { progress.job_id = options_.recorder->GetJobId(); });
    driver_.FailJob(io_.StartJob(create_parent));
    std::thread(&MapJob::WatchSignals, this).detach();
    options_.recorder->StartMonitor(
        [this] { driver_.FailJob(absl::CancelledError(kJobKillReason)); });
    std::thread(&MapJob::RecordForks, this).detach();
    std::thread display(&MapJob::DisplayProgress, this);
    const absl::Status status = AddLogAdvice(UseOptionNames(driver_.RunUntilFinal()));
    exit_status_.set_value(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
    state_.UpdateValue([](JobProgress& progress) { progress.is_final = true; });
    const absl::Status stream_status = status.ok() ? io_.WriteSideStreams() : absl::OkStatus();
    RecordOutcome(status);
    display.join();
    if (status.ok()) std::cerr << "flockfork: " + state_.ReadValue(FormatSummary) + "\n";
    if (signal_number_ != 0 && !status.ok()) {
      std::cerr << "flockfork: " << status.message() << '\n';
      return kSignalExitStatusBase + signal_number_;
    }
    FF_RETURN_IF_ERROR(status);
    FF_RETURN_IF_ERROR(stream_status);
    return EXIT_SUCCESS;
  }

 private:
  void WatchSignals() {
    signal_number_ = WaitForStopSignal();
    const std::string reason = absl::StrCat("interrupted by SIG", sigabbrev_np(signal_number_));
    // A detached job's host is shutting down.
    driver_.FailJob(options_.recorder->IsDetached() ? absl::UnavailableError(reason)
                                                    : absl::CancelledError(reason));
    const bool has_succeeded = exit_status_.get_future().get() == EXIT_SUCCESS;
    std::this_thread::sleep_for(kMessageTimeout);  // Standard error can be blocked.
    _exit(has_succeeded ? EXIT_SUCCESS : kSignalExitStatusBase + signal_number_);
  }

  void DisplayProgress() {
    ProgressDisplay display(client_);
    while (!state_.WaitUntil(&JobProgress::is_final, Clock::now() + kProgressInterval)
                .value_or(true)) {
      options_.recorder->SetWrittenTaskCount(state_.ReadValue(&JobProgress::written_task_count));
      display.ShowProgress(state_);
    }
  }

  void RecordForks() {
    const auto describe_fork = [](const JobProgress& progress) {
      return std::pair(progress.fork_id, progress.fork.clone_count > 0);
    };
    std::pair<std::string, bool> fork;
    while (state_.WaitUntil([&](const auto& progress) { return describe_fork(progress) != fork; })
               .ok()) {
      fork = state_.ReadValue(describe_fork);
      options_.recorder->RecordProgress(fork.first, /*has_clones=*/fork.second);
    }
  }

  void RecordOutcome(const absl::Status& status) {
    const JobProgress progress = state_.ReadValue([](const JobProgress& value) { return value; });
    JobRecorder& recorder = *options_.recorder;
    if (!status.ok() && io_.MayHavePublishedOutput()) {
      return recorder.FinishJob(proto::JobSummary::UNKNOWN, std::string(status.message()));
    }
    if (!status.ok()) return FinishFailedJob(options_, progress, status);
    recorder.RecordUsage(CountWrittenReads(progress), ComputeJobUsage(progress).cpu_us);
    recorder.RecordProgress(progress.fork_id, /*has_clones=*/true);
    recorder.FinishJob(proto::JobSummary::SUCCEEDED, FormatSummary(progress));
  }

  absl::Status AddLogAdvice(const absl::Status& status) const {
    const std::string fork_id = state_.ReadValue(&JobProgress::fork_id);
    if (status.ok() || fork_id.empty()) return status;
    return {status.code(), absl::StrFormat("%s\n`flockfork logs %s` shows the clones' logs.",
                                           status.message(), fork_id)};
  }

  const MapOptions options_;
  const AdminClient client_;
  JobState state_;
  JobDriver driver_{controller_};
  JobQueue queue_{options_, client_, state_, driver_};
  CommandJobIo io_;
  JobController controller_;
  std::promise<int> exit_status_;  // Set once only messages remain to be written.
  std::atomic<int> signal_number_ = 0;
};

}  // namespace

absl::StatusOr<int> RunMapJob(const MapOptions& options, AdminClient client,
                              const ParentFactory& create_parent) {
  FF_RETURN_IF_ERROR(CheckJobPaths(options));
  SetCleanupCredentials(options.credentials);
  StartCleanupProcess();
  InstallResourceFailureHandlers();
  FF_ASSIGN_OR_RETURN(OutputEncoding encoding, SelectJobEncoding(options));
  const auto collection = std::make_shared<CollectionDirectory>();  // It can contain the output.
  if (options.collection_path.has_value()) {
    FF_RETURN_IF_ERROR(collection->CreateDirectory(*options.collection_path));
  }
  absl::Cleanup discard_collection = [&collection] { collection->DiscardFiles(); };
  // These files are written last, when an error would discard all of the job's work.
  std::set<std::string> side_streams;
  for (const std::string& path : ListOptionPaths(options, kSideOutputOptions)) {
    FF_ASSIGN_OR_RETURN(const bool is_stream, ProbeSideOutput(path));
    if (is_stream) side_streams.insert(path);
  }
  auto output = std::make_unique<OutputSink>(
      options.output_path,
      DestinationOptions{options.recorder->GetEpoch(), HasOutputIndex(options)},
      options.credentials, *options.recorder);
  FF_RETURN_IF_ERROR(output->OpenOutput());
  std::move(discard_collection).Cancel();
  // Never destroyed, since its threads can stay blocked until the process exits.
  static auto* const job =
      new MapJob(options, std::move(client),
                 {std::move(output), std::move(encoding), collection, std::move(side_streams)});
  return job->RunJob(create_parent);
}

}  // namespace flockfork
