#include "map/detached/shared_paths.h"

#include <sys/stat.h>

#include "output/output_path.h"
#include "storage/shared_path.h"

namespace flockfork {
namespace {

absl::StatusOr<uint64_t> ReadDirectoryInode(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.parent_path().c_str(), &status) == 0) return status.st_ino;
  return MakeFileError(errno, "cannot open the directory of " + path.string());
}

proto::SharedPath ParseSharedPath(const proto::JobPath& path) {
  proto::SharedPath shared_path;
  shared_path.ParseFromString(path.shared_path());
  return shared_path;
}

}  // namespace

absl::StatusOr<proto::JobPath> DescribeJobPath(const std::filesystem::path& path) {
  FF_ASSIGN_OR_RETURN(const std::filesystem::path real_path, ResolveOutputPath(path));
  FF_ASSIGN_OR_RETURN(const proto::SharedPath shared_path, DescribeSharedPath(real_path));
  FF_ASSIGN_OR_RETURN(const uint64_t inode, ReadDirectoryInode(real_path));
  proto::JobPath job_path;
  job_path.set_shared_path(shared_path.SerializeAsString());
  job_path.set_directory_inode(inode);
  return job_path;
}

std::filesystem::path GetJobDirectory(const proto::JobPath& path) {
  return std::filesystem::path(ParseSharedPath(path).path()).parent_path();
}

absl::Status CheckJobPath(const proto::JobPath& path) {
  const proto::SharedPath shared_path = ParseSharedPath(path);
  FF_ASSIGN_OR_RETURN(const uint64_t inode, ReadDirectoryInode(shared_path.path()));
  FF_RETURN_IF_ERROR(CheckSharedMount(shared_path));
  if (inode == path.directory_inode()) return absl::OkStatus();
  return absl::UnavailableError(absl::StrFormat(
      "the directory of %s has been replaced since the submission, or is another one on this host",
      shared_path.path()));
}

}  // namespace flockfork
