#include "map/output/output_path.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "base/unique_fd.h"

namespace flockfork {
namespace {

constexpr size_t kCopyBytes = size_t{1} << 30;

// These include the access control list.
bool CopyExtendedAttributes(int source_fd, int target_fd) {
  fremovexattr(target_fd, "system.posix_acl_access");  // Inherited from the directory.
  std::string names(XATTR_LIST_MAX, '\0');
  if (flistxattr(source_fd, names.data(), names.size()) < 0) return errno == ENOTSUP;
  std::string value(XATTR_SIZE_MAX, '\0');
  for (const absl::string_view name : absl::StrSplit(names, '\0', absl::SkipEmpty())) {
    if (name == "security.capability") continue;  // A write would remove it.
    const ssize_t value_bytes = fgetxattr(source_fd, name.data(), value.data(), value.size());
    if (value_bytes < 0 || fsetxattr(target_fd, name.data(), value.data(), value_bytes, 0) != 0) {
      return false;
    }
  }
  return true;
}

// Returns whether `target_fd` now differs from `source_fd` only in its contents.
bool CopyMetadata(int source_fd, int target_fd) {
  struct stat status {};
  return fstat(source_fd, &status) == 0 && status.st_nlink == 1 &&
         fchown(target_fd, status.st_uid, status.st_gid) == 0 &&
         CopyExtendedAttributes(source_fd, target_fd) &&
         fchmod(target_fd, status.st_mode & ACCESSPERMS) == 0;
}

// Sets errno on failure.
bool CopyContents(int source_fd, int target_fd) {
  if (ftruncate(target_fd, 0) != 0) return false;
  off_t offset = 0;
  while (true) {
    const ssize_t byte_count = sendfile(target_fd, source_fd, &offset, kCopyBytes);
    if (byte_count <= 0) return byte_count == 0 && fsync(target_fd) == 0;
  }
}

absl::Status SynchronizeDirectory(const std::filesystem::path& path) {
  // A directory that cannot be read cannot be synchronized either.
  const UniqueFd directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsValid() || fsync(directory.Get()) == 0) return absl::OkStatus();
  return MakeErrnoError("cannot synchronize the directory %s", path.string());
}

}  // namespace

absl::StatusOr<std::filesystem::path> ResolveOutputPath(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::path real_path = absolute(path, error);
  // The kernel rejects link cycles, and the links that fs.protected_symlinks forbids.
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 && errno != ENOENT) error = {errno, std::system_category()};
  while (!error) {
    real_path = canonical(real_path.parent_path(), error) / real_path.filename();
    if (error) break;
    const bool is_link = lstat(real_path.c_str(), &status) == 0 && S_ISLNK(status.st_mode);
    if (!is_link || IsDescriptorLink(real_path)) return real_path;
    real_path = real_path.parent_path() / read_symlink(real_path, error);
  }
  return absl::ErrnoToStatus(error.value(), "cannot create output " + path.string());
}

bool IsDescriptorLink(const std::filesystem::path& path) {
  return path.native().starts_with("/proc/") && path.parent_path().filename() == "fd";
}

bool IsSameFile(const std::filesystem::path& path, const std::filesystem::path& other_path) {
  std::error_code error;
  if (exists(path, error))
    return is_regular_file(path, error) && equivalent(path, other_path, error);
  const absl::StatusOr<std::filesystem::path> real_path = ResolveOutputPath(path);
  return real_path.ok() && real_path == ResolveOutputPath(other_path);
}

absl::Status DeleteIndexFiles(const std::filesystem::path& path) {
  std::vector<std::string> index_paths;
  for (const char* suffix : {".bai", ".csi", ".sbi", ".tbi", ".gzi", ".fai"}) {
    index_paths.push_back(path.native() + suffix);
  }
  if (absl::EqualsIgnoreCase(path.extension().native(), ".bam")) {
    for (const char* extension : {".bai", ".csi"}) {
      index_paths.push_back(std::filesystem::path(path).replace_extension(extension));
    }
  }
  for (const std::string& index_path : index_paths) {
    if (unlink(index_path.c_str()) != 0 && errno != ENOENT && errno != ENAMETOOLONG) {
      return MakeErrnoError("cannot delete the outdated index %s", index_path);
    }
  }
  return absl::OkStatus();
}

absl::Status ReplaceFile(int fd, const std::filesystem::path& temporary_path,
                         const std::filesystem::path& path) {
  const UniqueFd existing_fd(open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
  const bool can_rename = !existing_fd.IsValid() || CopyMetadata(existing_fd.Get(), fd);
  if (fsync(fd) != 0) return MakeErrnoError("cannot synchronize output %s", path.string());
  if (can_rename && rename(temporary_path.c_str(), path.c_str()) == 0) {
    return SynchronizeDirectory(path.parent_path());
  }
  // The rename also fails if `path` is a mount point.
  if (!existing_fd.IsValid() || !CopyContents(fd, existing_fd.Get())) {
    return MakeErrnoError("cannot save output %s", path.string());
  }
  unlink(temporary_path.c_str());
  return absl::OkStatus();
}

}  // namespace flockfork
