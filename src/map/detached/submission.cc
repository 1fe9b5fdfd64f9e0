#include "map/detached/submission.h"

#include <absl/strings/str_join.h>
#include <openssl/sha.h>
#include <sys/stat.h>

#include "genomics/lanes/lane_paths.h"
#include "map/detached/shared_paths.h"
#include "map/job/direct_access.h"
#include "map/job/job_checks.h"
#include "map/job/job_paths.h"
#include "map/record/store_outage.h"
#include "output/cleanup_process.h"
#include "output/output_path.h"
#include "storage/url.h"

namespace flockfork {
namespace {

std::string MakeAbsolute(const std::string& name) {
  return name.empty() || IsUrl(name) ? name : std::filesystem::absolute(name).string();
}

std::string NormalizeName(const std::string& name) {
  return IsUrl(name) ? RedactUrl(name)
                     : std::filesystem::path(MakeAbsolute(name)).lexically_normal().string();
}

std::vector<std::string> ListPathArguments(const MapOptions& options,
                                           std::string (*convert)(const std::string&)) {
  std::vector<std::string> arguments = {"--output=" + convert(options.output_path)};
  for (const std::string& input_value : options.input_values) {
    std::vector<std::string> lanes = SplitLanePaths(input_value);
    std::ranges::transform(lanes, lanes.begin(), convert);
    arguments.push_back("--input=" + absl::StrJoin(lanes, ","));
  }
  return arguments;
}

proto::JobCall MakeCall(const DetachedSubmission& submission) {
  proto::JobCall call;
  call.set_operation(proto::JobCall::SUBMIT);
  *call.mutable_summary() = submission.summary;
  if (submission.summary.job_key().empty()) return call;
  const std::string text =
      absl::StrJoin(ListPathArguments(submission.options, NormalizeName), "\n");
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  call.mutable_summary()->set_path_digest(digest.data(), digest.size() / 2);
  return call;
}

absl::Status CheckFiles(const DetachedSubmission& submission, const MapOptions& options) {
  FF_RETURN_IF_ERROR(CheckDirectAccess(options, AdminClient({submission.admin_socket_path}),
                                       submission.guest_socket_path, /*is_detached=*/true));
  for (const std::string& name : ListLanePaths(options)) {
    if (!IsUrl(name) && access(name.c_str(), R_OK) != 0) {
      return MakeErrnoError("cannot open input %s", name);
    }
  }
  for (const std::string& name : {options.output_path, options.report_path}) {
    if (name.empty() || IsUrl(name)) continue;
    // A probe file would stay if this host were lost.
    FF_ASSIGN_OR_RETURN(const std::filesystem::path path, ResolveOutputPath(name));
    if (access(path.parent_path().c_str(), W_OK) != 0)
      return MakeErrnoError("cannot create output %s", name);
  }
  return absl::OkStatus();
}

std::vector<std::string> ListMergedPaths(const MapOptions& options, const proto::MergePlan& plan) {
  std::vector<std::string> paths;
  const auto add_path = [&](const std::filesystem::path& path) {
    if (path.parent_path() == "/dev") return;
    paths.push_back(options.file_prefix ? *options.file_prefix + path.filename().native()
                                        : path.native());
  };
  for (const auto& file : plan.files()) add_path(file.path());
  for (const auto& file : plan.read_files()) add_path(file.path());
  return paths;
}

absl::StatusOr<proto::JobSpec> MakeSpec(const DetachedSubmission& submission,
                                        std::vector<std::string> names) {
  const MapOptions& options = submission.options;
  proto::JobSpec spec;
  const mode_t mask = umask(S_IRWXG | S_IRWXO);
  umask(mask);
  spec.set_umask(mask);
  std::vector<std::string> arguments = ListPathArguments(options, MakeAbsolute);
  if (!options.report_path.empty()) {
    arguments.push_back("--report=" + MakeAbsolute(options.report_path));
    names.push_back(options.report_path);
  }
  spec.mutable_arguments()->Add(arguments.begin(), arguments.end());
  spec.mutable_arguments()->Add(submission.arguments.begin(), submission.arguments.end());

  std::ranges::move(ListLanePaths(options), std::back_inserter(names));
  names.push_back(options.output_path);
  if (std::erase_if(names, IsUrl) > 0) {
    spec.set_storage_credentials(options.credentials->GetCredentials().SerializeAsString());
  }
  std::set<uint64_t> directory_inodes;
  for (const std::string& name : names) {
    FF_ASSIGN_OR_RETURN(const proto::JobPath path, DescribeJobPath(name));
    if (directory_inodes.insert(path.directory_inode()).second) *spec.add_paths() = path;
  }
  return spec;
}

}  // namespace

absl::StatusOr<std::string> FindJobByKey(const DetachedSubmission& submission) {
  if (submission.summary.job_key().empty()) return "";
  absl::StatusOr<std::string> job_id = SendSubmission(submission, MakeCall(submission));
  return absl::IsNotFound(job_id.status()) ? "" : std::move(job_id);
}

absl::StatusOr<PreparedSubmission> PrepareSubmission(const DetachedSubmission& submission) {
  const MapOptions& options = submission.options;
  if (options.collection_path.has_value()) {
    return absl::InvalidArgumentError(
        "--detach excludes --collect-directory, whose files cannot be published at once; omit one");
  }
  FF_RETURN_IF_ERROR(CheckJobPaths(options));
  FF_RETURN_IF_ERROR(SelectJobEncoding(options).status());
  StartCleanupProcess();
  FF_RETURN_IF_ERROR(CheckFiles(submission, options));

  PreparedSubmission prepared{MakeCall(submission)};
  FF_ASSIGN_OR_RETURN(prepared.parent, submission.create_parent());
  const StoreOutageRetry retry(options.fork_attributes.queue_timeout_ms * 1ms);
  FF_ASSIGN_OR_RETURN(const proto::ProgramDescription program,
                      retry.RunCall([&] { return prepared.parent->WaitForForkPoint(); }));
  if (prepared.parent->GetImageId().empty()) {
    return absl::FailedPreconditionError(
        "--detach needs a detached parent or a program; start the parent with `flockfork serve "
        "--detach`");
  }
  FF_RETURN_IF_ERROR(CheckProgramFitsJob(program, options));
  const std::vector<std::string> merged_paths = ListMergedPaths(options, program.merge_plan());
  for (const std::string& path : merged_paths) {
    FF_RETURN_IF_ERROR(CheckDirectAccess({.output_path = path},
                                         AdminClient({submission.admin_socket_path}),
                                         submission.guest_socket_path, /*is_detached=*/true));
  }
  FF_ASSIGN_OR_RETURN(*prepared.call.mutable_spec(), MakeSpec(submission, merged_paths));
  prepared.call.set_image_id(prepared.parent->GetImageId());
  proto::JobDemand& demand = *prepared.call.mutable_demand();
  demand.set_clone_count(options.fork_options.clone_count);
  demand.set_core_count(options.fork_attributes.core_count);
  demand.set_memory_bytes(options.fork_attributes.memory_bytes);
  demand.set_clone_hosts(options.clone_hosts);
  demand.set_queue_timeout_ms(options.fork_attributes.queue_timeout_ms);
  return prepared;
}

absl::StatusOr<std::string> SendSubmission(const DetachedSubmission& submission,
                                           const proto::JobCall& call) {
  const StoreOutageRetry retry(submission.options.fork_attributes.queue_timeout_ms * 1ms);
  FF_ASSIGN_OR_RETURN(const proto::JobSummary summary, retry.RunCall([&] {
    return JobClient({submission.admin_socket_path}).SubmitJob(call);
  }));
  return summary.job_id();
}

}  // namespace flockfork
