#include "map/detached/job_request.h"

#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>

#include <iostream>

#include "map/detached/request_comparison.h"
#include "map/job/job_paths.h"
#include "map/record/store_outage.h"
#include "map/resident/program_identity.h"
#include "storage/url.h"
#include "storage/url_input.h"
#include "storage/url_version.h"

namespace flockfork {
namespace {

constexpr size_t kMaxListedDifferenceCount = 8;

template <typename Call>
auto RetryDuringOutage(const DetachedSubmission& submission, const Call& call) {
  return StoreOutageRetry(submission.options.fork_attributes.queue_timeout_ms * 1ms).RunCall(call);
}

// A record has only hashes. Each field gets the value with its hash among those that `current`
// allows, or else a value that differs from them.
proto::Location RestoreUrlVersion(const proto::ContentVersion& earlier,
                                  const proto::Location& current) {
  const auto find_value = [](uint32_t hash, const std::vector<std::string>& values) {
    const auto entry = std::ranges::find(values, hash, HashVersionField);
    return entry != values.end() ? *entry : "other than " + values.front();
  };
  proto::Location location;
  location.set_size_bytes(earlier.size_bytes());
  if (earlier.has_etag_hash()) {
    const std::string etag(absl::StripPrefix(current.etag(), "W/"));
    location.set_etag(find_value(earlier.etag_hash(), {etag, "W/" + etag}));
  }
  if (earlier.has_modification_time_hash()) {
    location.set_last_modified(
        find_value(earlier.modification_time_hash(), {current.last_modified()}));
  }
  return location;
}

// Returns `earlier` for a URL that still has that version, possibly with other headers.
absl::StatusOr<proto::ContentVersion> ReadInputVersion(const std::string& name,
                                                       CredentialSource& credentials,
                                                       const proto::ContentVersion& earlier = {}) {
  if (!IsUrl(name)) return ReadContentVersion(name);
  FF_ASSIGN_OR_RETURN(const UrlDescription description,
                      DescribeUrl(name, {credentials.GetCredentials()}));
  const proto::Location& location = description.location;
  if (CompareVersions(RestoreUrlVersion(earlier, location), location) == VersionMatch::kSame) {
    return earlier;
  }
  proto::ContentVersion version;
  if (description.has_size) version.set_size_bytes(location.size_bytes());
  if (!location.etag().empty()) version.set_etag_hash(HashVersionField(location.etag()));
  if (!location.last_modified().empty()) {
    version.set_modification_time_hash(HashVersionField(location.last_modified()));
  }
  return version;
}

// A URL that its server refuses counts as deleted, since S3 reports a missing object as forbidden
// to a user who cannot list the bucket.
absl::Status AddRemainingInputs(const std::vector<std::string>& names,
                                const proto::JobRequest& earlier, proto::JobRequest& request) {
  FF_ASSIGN_OR_RETURN(const auto credentials, CredentialSource::Load(names));
  bool has_server_failed = false;  // Each further request could take as long.
  for (const std::string& name : names) {
    const int index = request.input_versions_size();
    proto::ContentVersion& version = *request.add_input_versions();
    if (has_server_failed && IsUrl(name)) continue;
    const absl::StatusOr<proto::ContentVersion> result = ReadInputVersion(
        name, *credentials,
        index < earlier.input_versions_size() ? earlier.input_versions(index) : version);
    if (result.ok()) {
      version = *result;
    } else if (IsHostStorageError(result.status())) {
      has_server_failed = true;
      std::cerr << absl::StrCat("flockfork: --job-key cannot compare the version of an input: ",
                                result.status().message(), "\n");
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<proto::ProgramIdentity> ReadIdentity(const DetachedSubmission& submission,
                                                    const proto::ProgramDescription& program) {
  proto::ProgramIdentity identity;
  if (!program.identity().empty() && identity.ParseFromString(program.identity())) return identity;
  // Of a parent that 0.6.0 or an earlier release has stored, only the command is known.
  FF_ASSIGN_OR_RETURN(const auto parents, RetryDuringOutage(submission, [&] {
                        return AdminClient({submission.admin_socket_path}).ListParents();
                      }));
  for (const proto::ParentStatus& parent : parents) {
    if (parent.record().owner_uid() == geteuid() &&
        parent.record().name() == submission.parent_name) {
      identity.set_command(parent.command());
    }
  }
  return identity;
}

// Leaves request.program unset if the parent has been removed.
absl::Status AddCurrentProgram(const DetachedSubmission& submission,
                               const proto::ProgramIdentity& earlier_program,
                               proto::JobRequest& request) {
  if (!submission.parent_name.has_value()) {
    *request.mutable_program() = submission.command_identity;
    for (proto::VersionedFile file : earlier_program.loaded_files()) {
      if (file.has_version()) *file.mutable_version() = ReadContentVersion(file.path());
      *request.mutable_program()->add_loaded_files() = std::move(file);
    }
    return absl::OkStatus();
  }
  RemoteParent parent(submission.admin_socket_path, *submission.parent_name);
  const auto program = RetryDuringOutage(submission, [&] { return parent.WaitForForkPoint(); });
  if (absl::IsNotFound(program.status())) return absl::OkStatus();
  FF_RETURN_IF_ERROR(AddContext(program.status(), "--job-key cannot compare the parent"));
  FF_ASSIGN_OR_RETURN(*request.mutable_program(), ReadIdentity(submission, *program));
  return absl::OkStatus();
}

proto::JobRequest DescribeOptions(const DetachedSubmission& submission) {
  proto::JobRequest request;
  if (submission.parent_name.has_value()) request.set_parent_name(*submission.parent_name);
  request.mutable_options()->Assign(submission.option_settings.begin(),
                                    submission.option_settings.end());
  return request;
}

absl::StatusOr<std::vector<std::string>> ListDifferences(const DetachedSubmission& submission,
                                                         const proto::JobSummary& earlier_job) {
  proto::JobRequest earlier;
  if (earlier_job.request().empty() || !earlier.ParseFromString(earlier_job.request())) {
    // Up to 0.6.0, a record has only the command or the parent's name.
    if (earlier_job.command() == submission.summary.command()) return std::vector<std::string>();
    return std::vector{absl::StrFormat("the program with its arguments was '%s' and is '%s'",
                                       earlier_job.command(), submission.summary.command())};
  }
  proto::JobRequest current = DescribeOptions(submission);
  FF_RETURN_IF_ERROR(AddCurrentProgram(submission, earlier.program(), current));
  std::vector<std::string> names = ListReadPaths(submission.options);
  FF_RETURN_IF_ERROR(AddRemainingInputs(names, earlier, current));
  std::ranges::transform(names, names.begin(), RedactInputName);
  return ListRequestDifferences(earlier, current, names);
}

}  // namespace

absl::StatusOr<proto::JobRequest> DescribeNewRequest(const DetachedSubmission& submission,
                                                     const proto::ProgramDescription& program) {
  proto::JobRequest request = DescribeOptions(submission);
  FF_ASSIGN_OR_RETURN(*request.mutable_program(), ReadIdentity(submission, program));
  for (const std::string& name : ListReadPaths(submission.options)) {
    FF_ASSIGN_OR_RETURN(*request.add_input_versions(),
                        ReadInputVersion(name, *submission.options.credentials));
  }
  return request;
}

absl::Status CheckRepeatedRequest(const DetachedSubmission& submission,
                                  const proto::JobSummary& earlier_job) {
  FF_ASSIGN_OR_RETURN(std::vector<std::string> differences,
                      ListDifferences(submission, earlier_job));
  if (differences.empty()) return absl::OkStatus();
  if (const size_t count = differences.size(); count > kMaxListedDifferenceCount) {
    differences.resize(kMaxListedDifferenceCount - 1);
    differences.push_back(absl::StrCat("there are ", count - differences.size(), " more"));
  }
  return absl::AlreadyExistsError(absl::StrFormat(
      "job %s has this --job-key, but another request: %s; choose another key, or remove that job",
      earlier_job.job_id(), absl::StrJoin(differences, "; ")));
}

}  // namespace flockfork
