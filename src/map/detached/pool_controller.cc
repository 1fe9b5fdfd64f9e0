#include "map/detached/pool_controller.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/descriptor_limit.h"
#include "base/fd_wait.h"
#include "client/framing.h"
#include "client/job_states.h"
#include "map/detached/directory_monitor.h"
#include "map/detached/shared_paths.h"
#include "map/detached/submitter_identity.h"
#include "map/job/file_options.h"
#include "map/job/job_report.h"
#include "map/record/store_outage.h"
#include "map/recovery/result_recovery.h"
#include "map/resident/remote_parent.h"
#include "output/cleanup_process.h"
#include "output/output_path.h"
#include "process/mount_table.h"
#include "process/mounts.h"
#include "storage/shared_path.h"
#include "storage/staged_files.h"
#include "storage/uploads/unrecorded_uploads.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

using proto::JobSummary;

absl::Status DeleteTree(const std::filesystem::path& path) {
  std::error_code error;
  const bool has_deleted = remove_all(path, error) > 0;
  if (error && error != std::errc::not_a_directory) {
    return MakeFileError(error.value(), "cannot delete " + path.native());
  }
  if (has_deleted) SynchronizeDirectory(path.parent_path());
  return absl::OkStatus();
}

absl::Status DeleteTemporaryFile(const std::filesystem::path& path) {
  return path.filename().native().starts_with(kTemporaryNamePrefix) ? DeleteTree(path)
                                                                    : absl::OkStatus();
}

std::string GetJobTag(const proto::JobRecord& record) { return record.summary().job_id() + "."; }

// A host can be lost before it has recorded a temporary file, so those of a detached job's earlier
// controllers are also found by their names.
absl::Status DeleteEarlierFiles(const proto::ControllerOrder& order) {
  for (const std::string& path : order.record().artifacts().temporary_paths()) {
    FF_RETURN_IF_ERROR(DeleteTemporaryFile(path));
  }
  if (order.record().epoch() == 1) return absl::OkStatus();
  const std::string prefix = kTemporaryNamePrefix + GetJobTag(order.record());
  for (const proto::JobPath& job_path : order.spec().paths()) {
    if (!CheckJobPath(job_path).ok()) continue;  // See CheckDirectories.
    const std::filesystem::path directory = GetJobDirectory(job_path);
    std::error_code error;
    const std::vector<std::filesystem::path> paths = ListEntries(directory, error);
    if (error && error != std::errc::permission_denied) {
      return MakeFileError(error.value(), "cannot list " + directory.native());
    }
    for (const std::filesystem::path& path : paths) {
      const std::string name = path.filename();
      if (name.starts_with(prefix) &&
          ParseNumber(name.substr(prefix.size())) < order.record().epoch()) {
        FF_RETURN_IF_ERROR(DeleteTemporaryFile(path));
      }
    }
  }
  return absl::OkStatus();
}

// Requires that the output is fenced. Publishes or deletes the other files accordingly.
absl::Status FinishPublication(const proto::ControllerOrder& order, JobRecorder& recorder,
                               bool is_published, const StorageAccess& access) {
  const proto::StagedFiles files = recorder.GetStagedFiles();
  if (is_published) {
    recorder.RecordPublication();
    const proto::Destination output = recorder.GetDestination().value_or(proto::Destination());
    FF_RETURN_IF_ERROR(
        AddContext(PublishStagedFiles(output, files, access), "the output is published"));
  } else {
    FF_RETURN_IF_ERROR(DiscardStagedFiles(files, access));
  }
  FF_RETURN_IF_ERROR(DeleteEarlierFiles(order));
  if (!is_published) recorder.RecordFence();
  return absl::OkStatus();
}

// Returns whether an earlier controller of a detached job has published the output.
absl::StatusOr<bool> FenceOutput(const proto::ControllerOrder& order, JobRecorder& recorder,
                                 const StorageAccess& access) {
  const proto::JobArtifacts& artifacts = order.record().artifacts();
  const proto::Destination destination = recorder.GetDestination().value_or(proto::Destination());
  bool is_published = artifacts.is_published();  // Even if the user has moved the output since.
  if (is_published || !artifacts.is_committing()) {
    FF_RETURN_IF_ERROR(AbortDestination(destination, access));
  } else {
    FF_ASSIGN_OR_RETURN(is_published, FenceDestination(destination, access));
  }
  FF_RETURN_IF_ERROR(FinishPublication(order, recorder, is_published, access));
  return is_published;
}

int FinishPublishedJob(JobRecorder& recorder) {
  recorder.FinishJob(JobSummary::SUCCEEDED, "an earlier controller has published the output");
  return EXIT_SUCCESS;
}

// Returns the path of `file` if this host has its directory. The local disks of machines that were
// installed from one image have equal inodes and birth times.
std::optional<std::string> FindSubmitterPath(const proto::EarlierFile& file) {
  if (!file.has_path() || !CheckJobPath(file.path()).ok()) return std::nullopt;
  proto::SharedPath path;
  path.ParseFromString(file.path().shared_path());
  const MountTable mounts(ReadProcFile(getpid(), "mountinfo").value_or(""));
  const bool is_shared =
      path.boot_id() == GetBootId() ||
      (!mounts.GetMounts().empty() && !mounts.GetKeys(path.path()).network_key.empty());
  return is_shared ? std::optional(path.path()) : std::nullopt;
}

// Returns the state in the report of an attached job, or an empty string if it has written none.
std::string ReadReportedState(const proto::JobRecord& record) {
  const std::optional<std::string> path = FindSubmitterPath(record.artifacts().earlier_report());
  if (!path.has_value()) return "";
  const auto status = ReadCurrentStatus(*path);
  if (!status.ok() || !S_ISREG(status->stx_mode)) return "";
  std::ifstream file(*path);
  const auto report = nlohmann::json::parse(file, /*cb=*/nullptr, /*allow_exceptions=*/false);
  const bool is_own = report.contains("job_id") && report.at("job_id") == record.summary().job_id();
  return is_own && report.contains("state") && report.at("state").is_string()
             ? report.at("state").get<std::string>()
             : "";
}

bool HasFailureReport(const proto::JobRecord& record) {
  const std::string state = ReadReportedState(record);
  return state == GetJobStateName(JobSummary::FAILED) ||
         state == GetJobStateName(JobSummary::KILLED);
}

// The name of its staging directory is fixed, so only the recorded identity makes it this job's.
absl::Status DeleteCollectedFiles(const proto::JobArtifacts& artifacts) {
  const std::optional<std::string> path = FindSubmitterPath(artifacts.collection_entry());
  return path.has_value() ? DeleteTree(GetJobDirectory(artifacts.collection_entry().path()))
                          : absl::OkStatus();
}

// What the record and the last fork still tell about a job whose controller has ended.
JobProgress RestoreProgress(const std::string& admin_socket_path, const JobSummary& summary) {
  JobProgress progress{.input_count = 1, .fork_id = summary.fork_id(), .written_task_count = 1};
  TaskRecord& total = progress.tasks.emplace_back();
  total.record_count = summary.read_count();
  total.usage.cpu_us = summary.cpu_us();
  if (total.record_count == 0 && !summary.fork_id().empty()) {
    const auto reads = AdminClient({admin_socket_path}).ReadProgress(summary.fork_id());
    if (reads.ok()) total.record_count = reads->read_count();
  }
  return progress;
}

// Returns whether `map` has deleted its staging directory without publishing the output. If it has
// not reported its end, it can have published a copy whose identity the record lacks. An absent
// output proves nothing by itself, since the next step of a pipeline can have moved it.
bool HasDiscardedOutput(const proto::JobRecord& record) {
  const proto::EarlierFile& earlier = record.artifacts().earlier_output();
  const std::optional<std::string> path = FindSubmitterPath(earlier);
  if (!path.has_value()) return false;
  if (record.has_submitter_ended()) return true;
  return ReadPathVersion(*path) == earlier.version() &&
         (!earlier.version().empty() || record.artifacts().is_discarding() ||
          HasFailureReport(record));
}

// Returns the final state of an attached job. The pool has neither its options nor its storage
// credentials. An error leaves the decision to another host.
absl::StatusOr<JobSummary::State> ResolveAttachedJob(const proto::ControllerOrder& order,
                                                     JobRecorder& recorder) {
  const proto::JobRecord& record = order.record();
  const proto::JobArtifacts& artifacts = record.artifacts();
  const proto::Destination destination = recorder.GetDestination().value_or(proto::Destination());
  const bool is_lost = record.ending_state() == JobSummary::UNKNOWN;
  const bool may_commit = artifacts.may_commit() || artifacts.is_committing();
  const proto::SharedPath& directory = destination.shared_file().staging_directory();
  const absl::Status mount_status = destination.has_shared_file()
                                        ? CheckSharedMount(directory)
                                        : absl::UnavailableError("the output is no file");
  // Its name is random, so only the submitter's file system has it.
  const absl::Status directory_status =
      mount_status.ok() ? ReadCurrentStatus(directory.path()).status() : mount_status;
  if (!may_commit && !is_lost && !directory_status.ok()) {
    FF_RETURN_IF_ERROR(DeleteCollectedFiles(artifacts));
    FF_RETURN_IF_ERROR(DeleteEarlierFiles(order));
    return record.ending_state();
  }
  if (!destination.has_shared_file()) return JobSummary::UNKNOWN;
  if (!absl::IsNotFound(directory_status)) FF_RETURN_IF_ERROR(directory_status);

  if (is_lost) {
    const absl::StatusOr<bool> is_locked = IsLockedBySubmitter(destination);
    if (absl::IsUnimplemented(is_locked.status())) return JobSummary::UNKNOWN;
    FF_RETURN_IF_ERROR(is_locked.status());
    if (*is_locked) {
      recorder.ExitForRetry(absl::UnavailableError("`flockfork map` waits for its daemon"),
                            /*has_live_submitter=*/true);
    }
  }
  FF_ASSIGN_OR_RETURN(const bool is_published, FenceDestination(destination, {}));
  if (!is_published &&
      (artifacts.is_published() || !(directory_status.ok() || HasDiscardedOutput(record)))) {
    return absl::UnavailableError(absl::StrFormat("%s has neither the output nor %s",
                                                  record.controller_host_name(), directory.path()));
  }
  // Once `map` has deleted its file, another job's can get the inode.
  const proto::Destination::SharedFile& file = destination.shared_file();
  if (is_published && !directory_status.ok() && !artifacts.is_published() &&
      file.birth_time_ns() == 0 && file.modification_time_ns() == 0 &&
      ReadReportedState(record) != GetJobStateName(JobSummary::SUCCEEDED)) {
    return JobSummary::UNKNOWN;
  }
  // The record lacks the merged files that are still to be published.
  const auto has_file = [](const std::string& path) { return ReadCurrentStatus(path).ok(); };
  if (is_published && !artifacts.is_committing() &&
      std::ranges::any_of(artifacts.temporary_paths(), has_file)) {
    return JobSummary::UNKNOWN;
  }
  // After `flockfork kill`, the script can still change the input, and `map` deletes the link.
  if (is_lost || record.has_submitter_ended()) DeleteUnneededLink(destination, is_published);
  FF_RETURN_IF_ERROR(FinishPublication(order, recorder, is_published, {}));
  if (is_published) return JobSummary::SUCCEEDED;
  FF_RETURN_IF_ERROR(DeleteCollectedFiles(artifacts));
  return is_lost ? JobSummary::FAILED : record.ending_state();
}

int EndAttachedJob(const std::string& admin_socket_path, const proto::ControllerOrder& order,
                   JobRecorder& recorder) {
  const absl::StatusOr<JobSummary::State> state = ResolveAttachedJob(order, recorder);
  if (!state.ok()) recorder.ExitForRetry(state.status());
  if (*state == JobSummary::SUCCEEDED) return FinishPublishedJob(recorder);
  const proto::JobArtifacts& artifacts = order.record().artifacts();
  const std::string& reason = order.record().summary().failure_reason();
  const std::optional<std::string> report_path =
      *state == JobSummary::KILLED ? FindSubmitterPath(artifacts.earlier_report()) : std::nullopt;
  if (report_path.has_value()) {
    umask(artifacts.umask());
    FinishFailedJob({.report_path = *report_path, .recorder = &recorder},
                    RestoreProgress(admin_socket_path, order.record().summary()),
                    absl::CancelledError(reason));
  } else {
    recorder.FinishJob(*state, reason);
  }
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

absl::Status ProbeJobPaths(const proto::JobSpec& spec) {
  for (const proto::JobPath& path : spec.paths()) {
    FF_RETURN_IF_ERROR(ProbeFileSystem(GetJobDirectory(path)));
    FF_RETURN_IF_ERROR(CheckJobPath(path));
  }
  return absl::OkStatus();
}

// An attached job has no spec.
std::set<std::filesystem::path> ListJobDirectories(const proto::ControllerOrder& order) {
  std::set<std::filesystem::path> directories;
  for (const proto::JobPath& path : order.spec().paths()) directories.insert(GetJobDirectory(path));
  const proto::JobArtifacts& artifacts = order.record().artifacts();
  for (const proto::EarlierFile* file :
       {&artifacts.earlier_output(), &artifacts.earlier_report()}) {
    if (file->has_path()) directories.insert(GetJobDirectory(file->path()));
  }
  return directories;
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
      order.record().summary().state() != JobSummary::QUEUED) {
    timeout_ms = 0;  // It limits the wait for the job's first clone.
  } else if (timeout_ms > 0) {
    const int64_t queued_ms =
        (GetUnixMicroseconds() - GetQueueStartUnixMicroseconds(order.record())) / 1000;
    timeout_ms = std::max<int64_t>(static_cast<int64_t>(timeout_ms) - queued_ms, 1);
  }
  return options;
}

absl::StatusOr<int> RunDetachedJob(const std::string& admin_socket_path,
                                   const proto::ControllerOrder& order, const MapOptions& options) {
  const proto::JobRecord& record = order.record();
  JobRecorder& recorder = *options.recorder;
  const StorageAccess access{options.credentials->GetCredentials()};
  const absl::StatusOr<bool> is_published = FenceOutput(order, recorder, access);
  if (!is_published.ok()) recorder.ExitForRetry(is_published.status());
  if (record.epoch() > 1) {
    AbortUnrecordedUploads(options.output_path, ListOptionPaths(options, kSideOutputOptions),
                           access);
  }
  if (*is_published) return FinishPublishedJob(recorder);
  if (record.has_ending_state()) {
    const std::string& reason = record.summary().failure_reason();
    FinishFailedJob(options, RestoreProgress(admin_socket_path, record.summary()),
                    record.ending_state() == JobSummary::KILLED ? absl::CancelledError(reason)
                                                                : absl::AbortedError(reason));
    return EXIT_SUCCESS;
  }
  std::cerr << absl::StrFormat("flockfork: the controller of epoch %d runs on %s\n", record.epoch(),
                               record.controller_host_name());
  RaiseDescriptorLimit();
  recorder.SetHostCheck([spec = order.spec()] { return ProbeJobPaths(spec); });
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
    FF_RETURN_IF_ERROR(ProbeJobPaths(order.spec()));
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
  StartDirectoryMonitor(ListJobDirectories(order), order.record().has_ending_state(), *recorder);
  if (!order.record().summary().is_detached())
    return EndAttachedJob(admin_socket_path, order, *recorder);
  absl::StatusOr<MapOptions> options = LoadOptions(order, parse_options);
  if (!options.ok()) recorder->ExitForRetry(options.status());
  options->recorder = recorder;
  return RunDetachedJob(admin_socket_path, order, *options);
}

}  // namespace flockfork
