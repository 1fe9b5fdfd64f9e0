#include "cli/map_runner.h"

#include <absl/strings/str_join.h>

#include <iostream>

#include "base/descriptor_limit.h"
#include "cli/admin_connection.h"
#include "cli/clone_hosts.h"
#include "cli/option_settings.h"
#include "cli/pool_locator.h"
#include "genomics/lanes/lane_paths.h"
#include "jobs/queue_controller.h"
#include "map/collection/collection_directory.h"
#include "map/detached/shared_paths.h"
#include "map/detached/submission.h"
#include "map/executable_file.h"
#include "map/job/direct_access.h"
#include "map/job/file_format.h"
#include "map/job/job_paths.h"
#include "map/job/job_report.h"
#include "map/parent/suspended_program.h"
#include "map/record/store_outage.h"
#include "map/resident/resident_parent.h"
#include "output/output_path.h"
#include "protocol/guest_protocol.h"
#include "protocol/job_id.h"
#include "storage/destination.h"
#include "storage/url.h"

namespace flockfork {
namespace {

constexpr size_t kMaxRecordedInputBytes = size_t{16} << 10;
constexpr size_t kMaxRecordedCommandBytes = 512;

proto::JobSummary DescribeNewJob(const MapArguments& arguments) {
  proto::JobSummary summary;
  summary.set_submitted_unix_us(GetUnixMicroseconds());
  summary.set_job_id(GenerateJobId(summary.submitted_unix_us(), geteuid()));
  summary.set_priority(arguments.priority);
  summary.set_job_key(RedactJobKey(arguments.job_key));
  for (const std::string& input_value : arguments.options.input_values) {
    std::vector<std::string> lanes = SplitLanePaths(input_value);
    std::ranges::transform(lanes, lanes.begin(), RedactInputName);
    summary.add_inputs(absl::StrJoin(lanes, ",").substr(0, kMaxRecordedInputBytes));
  }
  summary.set_output(RedactOutputName(arguments.options.output_path).substr(0, PATH_MAX));
  std::error_code error;
  summary.set_working_directory(std::filesystem::current_path(error));
  std::vector<std::string> words = arguments.program.command;
  std::ranges::transform(words, words.begin(), RedactUrl);
  const std::string command = arguments.parent_name.has_value()
                                  ? "--parent " + *arguments.parent_name
                                  : absl::StrJoin(words, " ");
  summary.set_command(command.substr(0, kMaxRecordedCommandBytes));
  return summary;
}

StoreOutageRetry MakeOutageRetry(const MapArguments& arguments, Duration restart_timeout = 0s) {
  return StoreOutageRetry(arguments.options.fork_attributes.queue_timeout_ms * 1ms,
                          restart_timeout);
}

// Completes arguments.options.
absl::Status CheckArguments(MapArguments& arguments, const HostLocation& host) {
  MapOptions& options = arguments.options;
  if (options.input_values.size() > kMaxInputCount) {
    return absl::InvalidArgumentError("--input can be given once, or twice for mate files");
  }
  if (!arguments.parent_name.has_value() && arguments.program.command.empty()) {
    return absl::InvalidArgumentError("PROGRAM is required, after --, unless --parent is given");
  }
  FF_ASSIGN_OR_RETURN(options.credentials, LoadJobCredentials(options));
  const std::string& clone_hosts = arguments.program.launch_options.clone_hosts;
  options.clone_hosts = ResolveCloneHosts(clone_hosts);
  options.has_own_program = !arguments.parent_name.has_value();
  const bool has_own_parent = options.has_own_program && !arguments.is_detached;
  return MakeOutageRetry(arguments, kForkRecoveryTimeout).RunCall([&] {
    return CheckCloneHosts(clone_hosts, has_own_parent ? &host : nullptr,
                           options.fork_options.clone_count);
  });
}

absl::StatusOr<std::shared_ptr<JobParent>> CreateParent(const MapArguments& arguments,
                                                        const HostLocation& host) {
  if (arguments.parent_name.has_value()) {
    return std::make_shared<RemoteParent>(host.admin_socket_path, *arguments.parent_name);
  }
  if (!arguments.options.credentials->GetCredentials().access_key_id().empty()) {
    RemoveCredentialVariables();
  }
  const MapProgram& program = arguments.program;
  FF_ASSIGN_OR_RETURN(
      ExpandedCommand command,
      ExpandCommand(program.command, arguments.options.input_values, program.profile_options));
  auto parent = std::make_shared<SuspendedProgram>(std::move(command), program.profile_options,
                                                   arguments.options.collection_path.has_value());
  FF_RETURN_IF_ERROR(
      parent->StartProgram(std::bind_front(ExecuteWithShim, program.launch_options)));
  return parent;
}

// Returns an empty message unless `path` is for a regular file.
proto::EarlierFile DescribeEarlierFile(const std::string& path) {
  proto::EarlierFile file;
  if (path.empty() || IsUrl(path) || IsStreamOutput(path)) return file;
  const absl::StatusOr<std::filesystem::path> real_path = ResolveOutputPath(path);
  if (!real_path.ok()) return file;
  if (const auto job_path = DescribeJobPath(*real_path); job_path.ok()) {
    *file.mutable_path() = *job_path;
    file.set_version(ReadPathVersion(path));
  }
  return file;
}

absl::StatusOr<int> RunAttachedJob(MapArguments& arguments, const HostLocation& host) {
  FF_RETURN_IF_ERROR(CheckArguments(arguments, host));
  const std::vector<std::string>& command = arguments.program.command;
  const std::string name = command.empty() ? "" : std::filesystem::path(command[0]).filename();
  arguments.options.has_aligner_wrapper = name == "bowtie2" || name == "hisat2";
  FF_ASSIGN_OR_RETURN(AdminClient client, ConnectToPool());
  FF_RETURN_IF_ERROR(CheckDirectAccess(arguments.options, client, host.guest_socket_path));
  return RunMapJob(
      arguments.options, std::move(client), [&]() -> absl::StatusOr<std::shared_ptr<JobParent>> {
        const MapOptions& options = arguments.options;  // Its paths have been checked by now.
        const std::filesystem::path collection_entry =
            options.collection_path.has_value()
                ? std::filesystem::path(*options.collection_path) / kCollectionStagingName / "entry"
                : "";
        options.recorder->RecordEarlierFiles(DescribeEarlierFile(options.output_path),
                                             DescribeEarlierFile(options.report_path),
                                             DescribeEarlierFile(collection_entry));
        FF_ASSIGN_OR_RETURN(std::shared_ptr<JobParent> parent, CreateParent(arguments, host));
        RaiseDescriptorLimit();  // Every lane stays open. The program keeps the caller's limit.
        return AddStoreOutageRetry(std::move(parent), MakeOutageRetry(arguments));
      });
}

absl::StatusOr<std::shared_ptr<RemoteParent>> CreateDetachedParent(const MapArguments& arguments,
                                                                   const HostLocation& host) {
  if (arguments.parent_name.has_value()) {
    return std::make_shared<RemoteParent>(host.admin_socket_path, *arguments.parent_name);
  }
  const MapProgram& program = arguments.program;
  std::optional<proto::ProgramIdentity> command_identity;
  if (!arguments.job_key.empty()) command_identity = DescribeMapProgram(program);
  FF_ASSIGN_OR_RETURN(const std::shared_ptr<RemoteParent> parent,
                      StoreProgramImage({.admin_socket_path = host.admin_socket_path,
                                         .command = program.command,
                                         .profile_options = program.profile_options,
                                         .clone_hosts = program.launch_options.clone_hosts,
                                         .command_identity = command_identity},
                                        std::bind_front(ExecuteWithShim, program.launch_options),
                                        arguments.options.fork_attributes.queue_timeout_ms * 1ms));
  FF_ASSIGN_OR_RETURN(
      const proto::ProgramDescription description,
      MakeOutageRetry(arguments).RunCall([&] { return parent->WaitForForkPoint(); }));
  const std::string path = FindExecutable(program.command[0].c_str(), /*searches_path=*/true);
  if (description.has_wrapper() && !IsKnownProgram(path, program.profile_options)) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "--detach is refused, because the wrapper %s could not continue after the program; start "
        "the program itself or with `exec`, or use `flockfork serve --detach` if the wrapper need "
        "not continue",
        program.command[0]));
  }
  return parent;
}

// Returns whether --output-format selects the format that the output has without it.
bool HasRedundantFormat(MapOptions options) {
  const std::optional<FileFormat> given_format = std::exchange(options.output_format, std::nullopt);
  const FileFormat format = SelectFileFormat(options);
  return given_format == (format == FileFormat::kBgzf ? FileFormat::kText : format);
}

// Clears `needs_record` if the pool may have accepted the job despite an error.
absl::StatusOr<int> SubmitDetachedJob(MapArguments& arguments, const HostLocation& host,
                                      const proto::JobSummary& summary, bool& needs_record) {
  DetachedSubmission submission{
      arguments.options,       summary,
      arguments.job_arguments, host.admin_socket_path,
      host.guest_socket_path,  [&] { return CreateDetachedParent(arguments, host); }};
  submission.parent_name = arguments.parent_name;
  submission.command_identity = DescribeMapProgram(arguments.program);
  submission.option_settings = ListOptionSettings(arguments.parser_options);
  if (HasRedundantFormat(arguments.options)) {
    std::erase_if(submission.option_settings,
                  [](const auto& setting) { return setting.name() == "--output-format"; });
  }
  absl::StatusOr<std::string> job_id = FindJobByKey(submission, arguments.job_key);
  if (!job_id.ok()) arguments.options.report_path.clear();  // It can be the earlier job's.
  FF_RETURN_IF_ERROR(job_id.status());
  if (job_id->empty()) {
    FF_RETURN_IF_ERROR(CheckArguments(arguments, host));
    submission.options = arguments.options;
    FF_ASSIGN_OR_RETURN(const PreparedSubmission prepared, PrepareSubmission(submission));
    job_id = SendSubmission(submission, prepared.call);
    if (absl::IsAlreadyExists(job_id.status())) arguments.options.report_path.clear();
  }
  if (absl::IsUnavailable(job_id.status())) {
    needs_record = false;
    return AddContext(
        job_id.status(),
        absl::StrFormat(
            "job %s may or may not have been accepted, so repeat the command only with --job-key",
            summary.job_id()));
  }
  FF_RETURN_IF_ERROR(job_id.status());
  std::cout << *job_id << '\n';
  return EXIT_SUCCESS;
}

}  // namespace

absl::StatusOr<int> RunMapCommand(MapArguments arguments) {
  FF_ASSIGN_OR_RETURN(const HostLocation host,
                      LocateHost(arguments.program.launch_options.host_name));
  FF_RETURN_IF_ERROR(EnterHostFiles(host));
  setenv(guest_protocol::kSocketPathVariable, host.guest_socket_path.c_str(), /*replace=*/1);
  UseHostNetworkForUrls(host);
  const proto::JobSummary summary = DescribeNewJob(arguments);
  const auto start_record = [&] {
    static auto* const recorder = new JobRecorder(host.admin_socket_path, summary);
    arguments.options.recorder = recorder;
  };
  if (!arguments.is_detached) start_record();
  bool needs_record = true;
  absl::StatusOr<int> exit_status = arguments.is_detached
                                        ? SubmitDetachedJob(arguments, host, summary, needs_record)
                                        : RunAttachedJob(arguments, host);
  if (!exit_status.ok() && needs_record) {
    start_record();
    FinishFailedJob(arguments.options, JobProgress(), exit_status.status());
  }
  return exit_status;
}

}  // namespace flockfork
