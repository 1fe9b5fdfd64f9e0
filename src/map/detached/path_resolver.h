// A symbolic link or a working directory can be on the submitter's own disk, where another host has
// its own files. So a detached job gets paths that lead through shared directories only.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "client/admin_client.h"
#include "proto/job_records.pb.h"

namespace flockfork {

// Each function returns the name for the job's controllers, and adds what they must check to the
// spec. A URL stays as it is.
class JobPathResolver {
 public:
  JobPathResolver(AdminClient client, std::string guest_socket_path, proto::JobSpec& spec)
      : client_(std::move(client)), guest_socket_path_(std::move(guest_socket_path)), spec_(spec) {}

  absl::StatusOr<std::string> ResolveInput(const std::string& name);
  absl::StatusOr<std::string> ResolveOutput(const std::string& name, bool has_index);
  // Also refuses a file outside shared storage, and creates its directory.
  absl::StatusOr<std::string> ResolveMergedFile(const std::filesystem::path& path);

 private:
  absl::Status AddDirectoryOf(const std::filesystem::path& path);

  const AdminClient client_;
  const std::string guest_socket_path_;
  proto::JobSpec& spec_;
  std::set<std::filesystem::path> directories_;
};

}  // namespace flockfork
