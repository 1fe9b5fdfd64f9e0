#include "map/detached/submission.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <sys/stat.h>

#include "genomics/lanes/lane_paths.h"
#include "genomics/mergers/merged_files.h"
#include "map/detached/job_request.h"
#include "map/detached/path_resolver.h"
#include "map/job/direct_access.h"
#include "map/job/file_options.h"
#include "map/job/input_guard.h"
#include "map/job/job_checks.h"
#include "map/job/job_paths.h"
#include "map/record/store_outage.h"
#include "map/resident/program_identity.h"
#include "output/cleanup_process.h"
#include "output/output_path.h"
#include "storage/url.h"
#include "storage/url_identity.h"

namespace flockfork {
namespace {

std::string HashNames(const MapOptions& options, std::string (*convert_url)(const std::string&)) {
  const auto normalize_name = [&](const std::string& name) -> std::string {
    if (name.empty() || IsUrl(name)) return convert_url(name);
    return std::filesystem::absolute(name).lexically_normal();
  };
  std::string text = "--output=" + normalize_name(options.output_path);
  for (const std::string& input_value : options.input_values) {
    std::vector<std::string> lanes = SplitLanePaths(input_value);
    std::ranges::transform(lanes, lanes.begin(), normalize_name);
    absl::StrAppend(&text, "\n--input=", absl::StrJoin(lanes, ","));
  }
  return HashText(text);
}

// Digests match if one is a prefix of the other. Stored records can have only the first part, and a
// path that has been deleted since the job has no target to compare.
std::string ComputePathDigest(const MapOptions& options) {
  constexpr size_t kPartBytes = 8;
  std::string digest = HashNames(options, RedactUrl);
  digest += HashNames(options, RemoveUrlSignature).substr(0, kPartBytes);
  for (const std::vector<std::string>& names : {{options.output_path}, ListLanePaths(options)}) {
    std::string targets;
    for (const std::string& name : names) {
      if (IsUrl(name)) continue;
      const absl::StatusOr<std::filesystem::path> target = ResolveOutputPath(name);
      if (!target.ok() || (name != options.output_path && access(name.c_str(), F_OK) != 0)) {
        return digest;
      }
      absl::StrAppend(&targets, target->native(), "\n");
    }
    digest += HashText(targets).substr(0, kPartBytes);
  }
  return digest;
}

proto::JobCall MakeCall(const DetachedSubmission& submission) {
  proto::JobCall call;
  call.set_operation(proto::JobCall::SUBMIT);
  *call.mutable_summary() = submission.summary;
  if (submission.summary.job_key().empty()) return call;
  call.mutable_summary()->set_path_digest(ComputePathDigest(submission.options));
  return call;
}

absl::Status CheckFiles(const DetachedSubmission& submission, const MapOptions& options) {
  FF_RETURN_IF_ERROR(CheckDirectAccess(options, AdminClient({submission.admin_socket_path}),
                                       submission.guest_socket_path, /*is_detached=*/true));
  for (const std::string& name : ListReadPaths(options)) {
    if (!IsUrl(name) && access(name.c_str(), R_OK) != 0) {
      return MakeErrnoError("cannot open input %s", name);
    }
  }
  for (const std::string& name : ListOutputPaths(options)) {
    if (IsUrl(name)) continue;
    // A probe file would stay if this host were lost.
    FF_ASSIGN_OR_RETURN(const std::filesystem::path path, ResolveOutputPath(name));
    if (access(path.parent_path().c_str(), W_OK) != 0)
      return MakeErrnoError("cannot create output %s", name);
  }
  return absl::OkStatus();
}

absl::Status AddArguments(const DetachedSubmission& submission, JobPathResolver& resolver,
                          proto::JobSpec& spec) {
  const MapOptions& options = submission.options;
  FF_ASSIGN_OR_RETURN(const std::string output_path,
                      resolver.ResolveOutput(options.output_path, HasOutputIndex(options)));
  spec.add_arguments("--output=" + output_path);
  for (const std::string& input_value : options.input_values) {
    std::vector<std::string> lanes = SplitLanePaths(input_value);
    for (std::string& lane : lanes) {
      FF_ASSIGN_OR_RETURN(lane, resolver.ResolveInput(lane));
    }
    spec.add_arguments("--input=" + absl::StrJoin(lanes, ","));
  }
  for (const FileOption& option : kReferenceOptions) {
    if ((options.*option.path).empty()) continue;
    FF_ASSIGN_OR_RETURN(const std::string path, resolver.ResolveInput(options.*option.path));
    spec.add_arguments(absl::StrCat(option.name, "=", path));
  }
  for (const FileOption& option : kSideOutputOptions) {
    if ((options.*option.path).empty()) continue;
    FF_ASSIGN_OR_RETURN(const std::string path,
                        resolver.ResolveOutput(options.*option.path, /*has_index=*/false));
    spec.add_arguments(absl::StrCat(option.name, "=", path));
  }
  spec.mutable_arguments()->Add(submission.arguments.begin(), submission.arguments.end());
  if (std::ranges::any_of(ListReadPaths(options), IsUrl) ||
      std::ranges::any_of(ListOutputPaths(options), IsUrl)) {
    spec.mutable_storage_credentials();
  }
  const mode_t mask = umask(S_IRWXG | S_IRWXO);
  umask(mask);
  spec.set_umask(mask);
  return absl::OkStatus();
}

absl::Status AddMergedPaths(const MapOptions& options, const proto::ProgramDescription& program,
                            JobPathResolver& resolver, proto::JobSpec& spec) {
  spec.set_has_own_program(options.has_own_program);
  std::vector<std::filesystem::path> planned_paths;
  for (const auto& file : program.merge_plan().files()) planned_paths.emplace_back(file.path());
  for (const auto& file : program.merge_plan().read_files())
    planned_paths.emplace_back(file.path());
  for (const std::filesystem::path& planned_path : planned_paths) {
    if (planned_path.parent_path() == "/dev") continue;
    FF_ASSIGN_OR_RETURN(
        const std::string destination,
        resolver.ResolveMergedFile(SelectMergedPath(
            program, planned_path,
            {.file_prefix = options.file_prefix, .has_own_program = options.has_own_program})));
    proto::JobSpec::MergedPath& path = *spec.add_merged_paths();
    path.set_planned_path(planned_path);
    path.set_destination(destination);
  }
  return absl::OkStatus();
}

}  // namespace

std::string RedactJobKey(const std::string& key) {
  const std::string redacted_key = RedactUrl(key);
  if (redacted_key == key) return key;
  return absl::StrCat(redacted_key, "#", absl::BytesToHexString(HashText(RemoveUrlSignature(key))));
}

absl::StatusOr<std::string> FindJobByKey(const DetachedSubmission& submission,
                                         const std::string& given_key) {
  if (given_key.empty()) return "";
  proto::JobCall call = MakeCall(submission);
  for (const std::string& key : std::set{submission.summary.job_key(), given_key}) {
    call.mutable_summary()->set_job_key(key);
    absl::StatusOr<std::string> job_id = SendSubmission(submission, call);
    if (!absl::IsNotFound(job_id.status())) return job_id;
  }
  return "";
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
  proto::JobSpec& spec = *prepared.call.mutable_spec();
  JobPathResolver resolver(AdminClient({submission.admin_socket_path}),
                           submission.guest_socket_path, spec);
  FF_RETURN_IF_ERROR(AddArguments(submission, resolver, spec));
  InputGuard input_guard;
  const std::vector<std::string> lane_paths = ListLanePaths(options);
  if (options.has_own_program) input_guard.RetainPaths(lane_paths);
  input_guard.ScheduleRestoration();
  const auto parent = submission.create_parent();
  const auto is_present = [](const std::string& path) {
    return IsUrl(path) || access(path.c_str(), F_OK) == 0;
  };
  // An accepted job has yet to read its input, and reads a replacement.
  if (parent.ok() && std::ranges::all_of(lane_paths, is_present)) input_guard.ReleaseFiles();
  input_guard.RestoreFiles();
  FF_ASSIGN_OR_RETURN(prepared.parent, parent);
  const StoreOutageRetry retry(options.fork_attributes.queue_timeout_ms * 1ms);
  FF_ASSIGN_OR_RETURN(const proto::ProgramDescription program,
                      retry.RunCall([&] { return prepared.parent->WaitForForkPoint(); }));
  if (prepared.parent->GetImageId().empty()) {
    return absl::FailedPreconditionError(
        "--detach needs a detached parent or a program; start the parent with `flockfork serve "
        "--detach`");
  }
  FF_RETURN_IF_ERROR(CheckProgramFitsJob(program, options));
  FF_RETURN_IF_ERROR(AddMergedPaths(options, program, resolver, spec));
  if (!submission.summary.job_key().empty()) {
    FF_ASSIGN_OR_RETURN(const proto::JobRequest request, DescribeNewRequest(submission, program));
    prepared.call.mutable_summary()->set_request(request.SerializeAsString());
  }
  // Keys can have been renewed while the program has loaded its index.
  if (spec.has_storage_credentials()) {
    spec.set_storage_credentials(options.credentials->GetCredentials().SerializeAsString());
  }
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
  if (summary.job_id() != call.summary().job_id()) {
    FF_RETURN_IF_ERROR(CheckRepeatedRequest(submission, summary));
  }
  return summary.job_id();
}

}  // namespace flockfork
