#include "map/job/direct_access.h"

#include "base/text_file.h"
#include "map/job/file_options.h"
#include "map/job/job_paths.h"
#include "output/output_path.h"
#include "process/mount_table.h"
#include "storage/destination.h"
#include "storage/job_storage.h"
#include "storage/url.h"

namespace flockfork {
namespace {

class DirectAccessCheck {
 public:
  DirectAccessCheck(const AdminClient& client, JobFileClient job_files, StorageAccess access,
                    bool is_detached)
      : job_files_(std::move(job_files)), access_(std::move(access)), is_detached_(is_detached) {
    // Without a listing, the job's tasks find out.
    for (const auto& host : client.ListHosts().value_or(std::vector<proto::HostStatus>())) {
      if (host.is_up()) host_names_.push_back(host.record().host().name());
    }
  }

  absl::Status CheckInput(const std::string& name) const {
    if (!IsUrl(name))
      return IsStreamInput(name) ? MakeRefusal(name, "is a stream") : CheckPath(name);
    FF_ASSIGN_OR_RETURN(const UrlDescription description, DescribeUrl(name, access_));
    if (!description.supports_ranges) {
      return MakeRefusal(name, "is a stream, because its server offers no ranges or no version");
    }
    return CheckServer(name, description.has_private_server);
  }

  absl::Status CheckOutput(const std::string& name) const {
    if (!IsUrl(name))
      return IsStreamOutput(name) ? MakeRefusal(name, "is a stream") : CheckPath(name);
    FF_ASSIGN_OR_RETURN(const proto::Destination destination, ProbeDestination(name, access_));
    return CheckServer(name, destination.s3_upload().has_private_server());
  }

 private:
  absl::Status MakeRefusal(const std::string& name, const char* cause) const {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s needs files that the pool's hosts reach directly, but %s %s; use shared storage, or %s",
        is_detached_ ? "--detach" : "--data-path direct", RedactUrl(name), cause,
        is_detached_ ? "omit --detach" : "--data-path auto"));
  }

  absl::Status CheckServer(const std::string& url, bool has_private_server) const {
    return has_private_server
               ? MakeRefusal(url, "has a server that only the submitting host reaches")
               : absl::OkStatus();
  }

  absl::Status CheckPath(const std::string& path) const {
    FF_ASSIGN_OR_RETURN(const std::string real_path, ResolveOutputPath(path));
    FF_ASSIGN_OR_RETURN(const std::string mountinfo_text, ReadTextFile("/proc/self/mountinfo"));
    const MountTable mounts(mountinfo_text);
    if (mounts.GetMounts().empty()) return MakeRefusal(path, "is in a chroot");
    const MountKeys keys = mounts.GetKeys(real_path);
    proto::JobFileRequest::MountQuery query;
    query.set_path(real_path);
    query.set_machine_key(keys.machine_key);
    query.set_network_key(keys.network_key);
    query.set_file_system_type(mounts.FindMount(real_path).file_system_type);
    bool has_denial = false;
    for (const std::string& host_name : host_names_) {
      const absl::Status status = job_files_.CheckMount(host_name, query);
      if (status.ok()) return absl::OkStatus();
      has_denial |= absl::IsNotFound(status);
    }
    return has_denial ? MakeRefusal(path, "is on a file system that only the submitting host has")
                      : absl::OkStatus();
  }

  const JobFileClient job_files_;
  const StorageAccess access_;
  const bool is_detached_;
  std::vector<std::string> host_names_;
};

}  // namespace

absl::Status CheckDirectAccess(const MapOptions& options, const AdminClient& client,
                               const std::string& guest_socket_path, bool is_detached) {
  if (!is_detached && options.data_path != DataPath::kDirect) return absl::OkStatus();
  if (options.data_path == DataPath::kSubmitter) {
    return absl::InvalidArgumentError("--detach excludes --data-path submitter");
  }
  const DirectAccessCheck check(client, {guest_socket_path, JobFileClient::GenerateToken()},
                                {options.credentials->GetCredentials()}, is_detached);
  for (const std::string& name : ListLanePaths(options)) FF_RETURN_IF_ERROR(check.CheckInput(name));
  FF_RETURN_IF_ERROR(check.CheckOutput(options.output_path));
  if (!is_detached) return absl::OkStatus();
  for (const std::string& name : ListOptionPaths(options, kReferenceOptions)) {
    FF_RETURN_IF_ERROR(check.CheckInput(name));
  }
  for (const std::string& name : ListOptionPaths(options, kSideOutputOptions)) {
    FF_RETURN_IF_ERROR(check.CheckOutput(name));
  }
  return absl::OkStatus();
}

absl::Status CheckDetachedOutput(const std::string& path, const AdminClient& client,
                                 const std::string& guest_socket_path) {
  return DirectAccessCheck(client, {guest_socket_path, JobFileClient::GenerateToken()}, {},
                           /*is_detached=*/true)
      .CheckOutput(path);
}

}  // namespace flockfork
