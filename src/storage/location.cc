#include "storage/location.h"

#include <unistd.h>

#include <filesystem>

#include "storage/shared_input.h"
#include "storage/shared_path.h"
#include "storage/url_input.h"

namespace flockfork {
namespace {

absl::Status ReadJobFile(const proto::Location& location, uint64_t offset,
                         std::span<char> destination, const StorageAccess& access) {
  FF_CHECK(access.job_files.has_value());
  proto::JobFileExtent extent;
  *extent.mutable_file() = location.job_file();
  extent.set_offset(offset);
  extent.set_size_bytes(destination.size());
  return AddContext(
      access.job_files->ReadExtents({&extent, 1}, destination,
                                    {.stop_token = access.stop_token, .losses = access.losses}),
      "cannot read input " + location.name());
}

// If so, an error of the file says that it has been replaced or deleted.
bool ReachesDirectory(const proto::SharedPath& path) {
  return CheckSharedMount(path).ok() &&
         access(std::filesystem::path(path.path()).parent_path().c_str(), X_OK) == 0 &&
         (access(path.path().c_str(), R_OK) == 0 || errno != EACCES);
}

}  // namespace

proto::Location MakeJobFileLocation(const std::string& name, const proto::JobFileName& job_file,
                                    uint64_t size_bytes) {
  proto::Location location;
  location.set_name(name);
  location.set_size_bytes(size_bytes);
  *location.mutable_job_file() = job_file;
  return location;
}

absl::Status ReadRange(const proto::Location& location, uint64_t offset,
                       std::span<char> destination, const StorageAccess& access) {
  if (offset > location.size_bytes() || destination.size() > location.size_bytes() - offset) {
    return absl::OutOfRangeError(
        absl::StrFormat("%d bytes at offset %d exceed the %d bytes of input %s", destination.size(),
                        offset, location.size_bytes(), location.name()));
  }
  if (destination.empty()) return absl::OkStatus();
  if (location.has_s3_object() || location.has_http_resource()) {
    return ReadUrlRange(location, offset, destination, access);
  }
  if (location.has_shared_file()) {
    absl::Status status = ReadSharedFile(location, offset, destination);
    if (!IsHostStorageError(status) || !location.has_job_file()) return status;
    if (location.is_direct() && ReachesDirectory(location.shared_file().path())) return status;
  }
  return ReadJobFile(location, offset, destination, access);
}

absl::StatusOr<std::string> RetryWhileUnreachable(
    const std::function<absl::StatusOr<std::string>(const StorageAccess&)>& operation,
    StorageAccess access) {
  while (true) {
    JobFileLosses losses;
    access.losses = &losses;
    absl::StatusOr<std::string> result = operation(access);
    if (result.ok() || losses.unreachable_hosts.empty() || access.stop_token.stop_requested()) {
      return result;
    }
  }
}

}  // namespace flockfork
