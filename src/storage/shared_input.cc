#include "storage/shared_input.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/file_io.h"
#include "base/unique_fd.h"
#include "storage/shared_path.h"

namespace flockfork {
namespace {

int64_t CountNanoseconds(const timespec& time) {
  return static_cast<int64_t>(static_cast<uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec);
}

bool IsRenamed(const proto::Location::SharedFile& file) {
  struct stat status {};
  return stat(file.path().path().c_str(), &status) != 0 || status.st_ino != file.inode();
}

// A link, an unlink or a rename sets the change time too, and leaves the bytes as they are.
bool HasSameVersion(const proto::Location& location, const struct stat& status) {
  const proto::Location::SharedFile& file = location.shared_file();
  return static_cast<uint64_t>(status.st_size) == location.size_bytes() &&
         CountNanoseconds(status.st_mtim) == file.modification_time_ns() &&
         (CountNanoseconds(status.st_ctim) == file.change_time_ns() ||
          status.st_nlink != file.link_count() || IsRenamed(file));
}

}  // namespace

absl::StatusOr<proto::Location> DescribeSharedFile(const std::string& path, int fd) {
  std::error_code error;
  const std::string real_path = std::filesystem::canonical(path, error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot open input " + path);
  struct stat status {};
  if (fstat(fd, &status) != 0) return MakeErrnoError("cannot open input %s", path);
  proto::Location location;
  location.set_name(path);
  location.set_size_bytes(status.st_size);
  proto::Location::SharedFile& file = *location.mutable_shared_file();
  FF_ASSIGN_OR_RETURN(*file.mutable_path(), DescribeSharedPath(real_path));
  file.set_inode(status.st_ino);
  file.set_modification_time_ns(CountNanoseconds(status.st_mtim));
  file.set_change_time_ns(CountNanoseconds(status.st_ctim));
  file.set_link_count(status.st_nlink);
  return location;
}

absl::Status CheckFileIdentity(const proto::Location& location, int fd) {
  struct stat status {};
  if (fstat(fd, &status) != 0) return MakeFileError(errno, "cannot open input " + location.name());
  if (status.st_ino == location.shared_file().inode() && HasSameVersion(location, status)) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(absl::StrFormat(
      "input %s has changed or been replaced during the job, or is another file on this host",
      location.name()));
}

absl::Status CheckFileVersion(const proto::Location& location, int fd) {
  // This refreshes the attributes that a network file system has cached.
  struct statx refreshed_status {};
  statx(fd, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &refreshed_status);
  struct stat status {};
  if (fstat(fd, &status) != 0) return MakeFileError(errno, "cannot read input " + location.name());
  if (HasSameVersion(location, status)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "input %s has changed during the job; run the job again when the file is complete",
      location.name()));
}

absl::Status ReadSharedFile(const proto::Location& location, uint64_t offset,
                            std::span<char> destination) {
  const proto::SharedPath& path = location.shared_file().path();
  FF_RETURN_IF_ERROR(CheckSharedMount(path));
  const UniqueFd fd(open(path.path().c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  if (!fd.IsValid()) return MakeFileError(errno, "cannot open input " + path.path());
  FF_RETURN_IF_ERROR(CheckFileIdentity(location, fd.Get()));
  const absl::StatusOr<size_t> byte_count =
      ReadFullyAt(fd.Get(), offset, std::as_writable_bytes(destination));
  FF_RETURN_IF_ERROR(CheckFileVersion(location, fd.Get()));
  if (byte_count.ok() && *byte_count == destination.size()) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrCat("cannot read input ", location.name(), ": ",
                   byte_count.ok() ? "the read ended early" : byte_count.status().message()));
}

}  // namespace flockfork
