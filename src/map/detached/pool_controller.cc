#include "map/detached/pool_controller.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include <iostream>

#include "base/descriptor_limit.h"
#include "base/fd_wait.h"
#include "client/framing.h"
#include "client/job_states.h"
#include "map/detached/shared_paths.h"
#include "map/detached/submitter_identity.h"
#include "map/job/job_report.h"
#include "map/record/store_outage.h"
#include "map/resident/remote_parent.h"
#include "output/cleanup_process.h"
#include "output/output_path.h"
#include "storage/shared_path.h"
#include "storage/staged_files.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

using proto::JobSummary;

void DeleteTemporaryFiles(const proto::JobArtifacts& artifacts) {
  for (const std::filesystem::path path : artifacts.temporary_paths()) {
    if (path.filename().native().starts_with(kTemporaryNamePrefix)) unlink(path.c_str());
  }
}

std::string GetJobTag(const proto::JobRecord& record) { return record.summary().job_id() + "."; }

// Keeps earlier controllers from publishing their further files. A host can be lost before it has
// recorded one, so they are found by their names.
void DeleteEarlierFiles(const proto::ControllerOrder& order) {
  const std::string prefix = kTemporaryNamePrefix + GetJobTag(order.record());
  for (const proto::JobPath& path : order.spec().paths()) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(GetJobDirectory(path), error), end; entry != end;
         entry.increment(error)) {
      const std::string name = entry->path().filename();
      if (name.starts_with(prefix) &&
          ParseNumber(name.substr(prefix.size())) < order.record().epoch()) {
        remove_all(entry->path(), error);
      }
    }
  }
}

// Returns whether an earlier controller has published the output, whose staged files then follow.
// Otherwise all of them are deleted.
absl::StatusOr<bool> FenceOutput(const proto::JobRecord& record, JobRecorder& recorder,
                                 const StorageAccess& access) {
  proto::Destination destination = recorder.GetDestination().value_or(proto::Destination());
  // An attached job does not wait for its record before it commits.
  if (record.summary().is_detached() && !record.artifacts().is_committing()) {
    destination.set_epoch(UINT64_MAX);
    FF_RETURN_IF_ERROR(AbortDestination(destination, access));
    destination.Clear();
  }
  return ResolvePublication(destination, recorder.GetStagedFiles(), access);
}

int FinishPublishedJob(JobRecorder& recorder) {
  recorder.FinishJob(JobSummary::SUCCEEDED, "an earlier controller has published the output");
  return EXIT_SUCCESS;
}

// The pool has neither the options nor the storage credentials of an attached job.
int EndAttachedJob(const proto::JobRecord& record, JobRecorder& recorder) {
  const proto::Destination destination = recorder.GetDestination().value_or(proto::Destination());
  JobSummary::State state = record.ending_state();
  if (destination.has_shared_file() &&
      CheckSharedMount(destination.shared_file().staging_directory()).ok()) {
    if (state == JobSummary::UNKNOWN && IsLockedBySubmitter(destination)) {
      recorder.ExitForRetry(absl::UnavailableError("`flockfork map` waits for its daemon"));
    }
    const std::string& directory = destination.shared_file().staging_directory().path();
    if (state == JobSummary::UNKNOWN && access(directory.c_str(), F_OK) == 0) {
      state = JobSummary::FAILED;
    }
    const absl::StatusOr<bool> is_published = FenceOutput(record, recorder, {});
    if (!is_published.ok()) recorder.ExitForRetry(is_published.status());
    if (*is_published) return FinishPublishedJob(recorder);
  }
  if (state != JobSummary::UNKNOWN) DeleteTemporaryFiles(record.artifacts());
  recorder.FinishJob(state, record.summary().failure_reason());
  return EXIT_SUCCESS;
}

// A cleanup needs only the directory of the staging file: those of the inputs can have been
// deleted. Omits the report if its directory fails the check.
absl::Status CheckDirectories(const proto::ControllerOrder& order, MapOptions& options) {
  proto::Destination destination;
  destination.ParseFromString(order.record().artifacts().destination());
  const std::filesystem::path output_path = destination.shared_file().real_path();
  for (const proto::JobPath& path : order.spec().paths()) {
    absl::Status status = CheckJobPath(path);
    if (status.ok()) continue;
    const std::filesystem::path directory = GetJobDirectory(path);
    if (!order.record().has_ending_state() || directory == output_path.parent_path()) return status;
    if (directory == ResolveOutputPath(options.report_path).value_or("").parent_path()) {
      options.report_path.clear();
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<MapOptions> LoadOptions(const proto::ControllerOrder& order,
                                       const MapOptionParser& parse_options) {
  const proto::JobSpec& spec = order.spec();
  umask(spec.umask());
  // Only a spec without merged_paths can have relative paths.
  std::error_code error;
  std::filesystem::current_path(order.record().summary().working_directory(), error);
  FF_ASSIGN_OR_RETURN(MapOptions options,
                      parse_options({spec.arguments().begin(), spec.arguments().end()}));
  FF_RETURN_IF_ERROR(CheckDirectories(order, options));
  FF_RETURN_IF_ERROR(RestoreJobPaths(order, options));
  proto::StorageCredentials credentials;
  credentials.ParseFromString(spec.storage_credentials());
  options.credentials = std::make_shared<CredentialSource>(credentials);
  options.clone_hosts = order.record().demand().clone_hosts();
  // A task that named a file of this controller could not be replayed by the next.
  options.data_path = DataPath::kDirect;
  if (auto& timeout_ms = options.fork_attributes.queue_timeout_ms;
      timeout_ms > 0 && order.record().summary().state() == JobSummary::QUEUED) {
    const int64_t queued_ms =
        (GetUnixMicroseconds() - order.record().summary().submitted_unix_us()) / 1000;
    timeout_ms = std::max<int64_t>(static_cast<int64_t>(timeout_ms) - queued_ms, 1);
  }
  return options;
}

absl::StatusOr<int> RunDetachedJob(const std::string& admin_socket_path,
                                   const proto::ControllerOrder& order, const MapOptions& options) {
  const proto::JobRecord& record = order.record();
  JobRecorder& recorder = *options.recorder;
  const StorageAccess access{options.credentials->GetCredentials()};
  const absl::StatusOr<bool> is_published = FenceOutput(record, recorder, access);
  if (!is_published.ok()) recorder.ExitForRetry(is_published.status());
  DeleteEarlierFiles(order);
  if (*is_published) return FinishPublishedJob(recorder);
  if (record.has_ending_state()) {
    const std::string& reason = record.summary().failure_reason();
    FinishFailedJob(options, JobProgress(),
                    record.ending_state() == JobSummary::KILLED ? absl::CancelledError(reason)
                                                                : absl::AbortedError(reason));
    return EXIT_SUCCESS;
  }
  std::cerr << absl::StrFormat("flockfork: the controller of epoch %d runs on %s\n", record.epoch(),
                               record.controller_host_name());
  RaiseDescriptorLimit();
  const absl::StatusOr<int> exit_status = RunMapJob(options, AdminClient({admin_socket_path}), [&] {
    return AddStoreOutageRetry(RemoteParent::ForImage(admin_socket_path, record.image_id()),
                               StoreOutageRetry(options.fork_attributes.queue_timeout_ms * 1ms));
  });
  FinishFailedJob(options, JobProgress(), exit_status.status());
  return exit_status.value_or(EXIT_FAILURE);
}

}  // namespace

absl::StatusOr<int> RunPoolController(const std::string& admin_socket_path,
                                      const MapOptionParser& parse_options) {
  proto::ControllerOrder order;
  FF_RETURN_IF_ERROR(
      AddContext(ReceiveFrame(STDIN_FILENO, order, kMaxJobCallBytes + kMaxJobUpdateBytes, 24h),
                 "only flockforkd can start this command"));
  FF_RETURN_IF_ERROR(AssumeSubmitterIdentity(order.record().process_credentials()));
  if (order.is_probe()) {
    prctl(PR_SET_DUMPABLE, 1);
    FF_RETURN_IF_ERROR(SendFrame(STDIN_FILENO, proto::JobUpdate()));
    WaitForFdEvents(STDIN_FILENO, POLLIN, TimePoint::max());
    return EXIT_SUCCESS;
  }
  static auto* const recorder = new JobRecorder(
      UniqueFd(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, STDERR_FILENO + 1)), order.record());
  SetTemporaryNameTag(absl::StrCat(GetJobTag(order.record()), order.record().epoch(), "."));
  StartCleanupProcess();
  recorder->StartMonitor([] {});
  if (!order.record().summary().is_detached()) return EndAttachedJob(order.record(), *recorder);
  absl::StatusOr<MapOptions> options = LoadOptions(order, parse_options);
  if (!options.ok()) recorder->ExitForRetry(options.status());
  options->recorder = recorder;
  return RunDetachedJob(admin_socket_path, order, *options);
}

}  // namespace flockfork
