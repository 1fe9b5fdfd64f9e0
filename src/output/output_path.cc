#include "output/output_path.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/prctl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <iostream>

#include "base/socket_io.h"
#include "base/socket_pair.h"
#include "base/unique_fd.h"

namespace flockfork {
namespace {

constexpr std::string_view kIncompleteMarker =
    "flockfork: this file is incomplete; the complete one is flockfork-map-* beside the output\n";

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

// Returns whether renaming `target_fd` over `source_fd` now changes only the contents.
bool CopyMetadata(int source_fd, int target_fd) {
  struct statx status {};
  return statx(source_fd, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &status) == 0 &&
         status.stx_nlink == 1 && (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 &&
         fchown(target_fd, status.stx_uid, status.stx_gid) == 0 &&
         CopyExtendedAttributes(source_fd, target_fd) &&
         fchmod(target_fd, status.stx_mode & ACCESSPERMS) == 0;
}

// Copies the bytes from `offset` to `end_offset`, and synchronizes them. Sets errno on failure.
bool CopyRange(int source_fd, int target_fd, off_t offset, off_t end_offset) {
  if (lseek(target_fd, offset, SEEK_SET) < 0) return false;
  while (offset < end_offset) {
    errno = EIO;  // For an early end of the source.
    if (sendfile(target_fd, source_fd, &offset, end_offset - offset) <= 0) return false;
  }
  return fsync(target_fd) == 0;
}

// The target starts with kIncompleteMarker while it is neither the old nor the new file, so that no
// reader of SAM, BAM or gzip accepts it. Sets errno on failure.
bool CopyContents(int source_fd, int target_fd) {
  struct stat source {};
  if (fstat(source_fd, &source) != 0) return false;
  const off_t marker_bytes = std::min<off_t>(source.st_size, std::ssize(kIncompleteMarker));
  return pwrite(target_fd, kIncompleteMarker.data(), marker_bytes, 0) >= 0 &&
         fsync(target_fd) == 0 && CopyRange(source_fd, target_fd, marker_bytes, source.st_size) &&
         ftruncate(target_fd, source.st_size) == 0 && fsync(target_fd) == 0 &&
         CopyRange(source_fd, target_fd, 0, marker_bytes);
}

// Allocates the blocks that CopyContents needs, if the file system can. Sets errno on failure.
bool ReserveSpace(int source_fd, int target_fd) {
  struct stat source {};
  struct stat target {};
  if (fstat(source_fd, &source) != 0 || fstat(target_fd, &target) != 0) return false;
  if (source.st_size == 0) return true;
  const int result =
      TEMP_FAILURE_RETRY(fallocate(target_fd, FALLOC_FL_KEEP_SIZE, 0, source.st_size));
  const int error_number = result == 0 || errno == EOPNOTSUPP ? 0 : errno;
  // The truncation frees a partial allocation. The earlier contents must not look new.
  if (error_number != 0 && ftruncate(target_fd, target.st_size) != 0) return false;
  futimens(target_fd, std::array{target.st_atim, target.st_mtim}.data());
  errno = error_number;
  return error_number == 0;
}

// Returns the existing file if a rename cannot replace it, and otherwise no descriptor.
absl::StatusOr<UniqueFd> PrepareDestination(int fd, const std::filesystem::path& path) {
  UniqueFd existing_fd(open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (existing_fd.IsValid() && CopyMetadata(existing_fd.Get(), fd)) existing_fd.Reset();
  if (fsync(fd) != 0) return MakeErrnoError("cannot synchronize output %s", path.string());
  if (existing_fd.IsValid() && !ReserveSpace(fd, existing_fd.Get())) {
    return MakeErrnoError(
        "%s is unchanged: keeping its links and owner needs space for a second copy of the output",
        path.string());
  }
  return existing_fd;
}

// Sets errno on failure.
bool SynchronizeDirectory(const std::string& path) {
  // A directory that cannot be read cannot be synchronized either.
  const UniqueFd directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return !directory.IsValid() || fsync(directory.Get()) == 0;
}

struct Replacement {
  std::string temporary_path;
  std::string new_path;
  std::string directory_path;
  int source_fd = -1;
  int existing_fd = -1;  // The destination of a copy, if not negative.
  std::vector<std::pair<std::string, std::string>> index_renames;  // To hidden names.
};

struct Outcome {
  int error_number = 0;
  bool has_started_copy = false;
};

// Async-signal-safe.
Outcome ApplyReplacement(const Replacement& replacement) {
  const auto hide_index = [](const auto& paths) {
    return rename(paths.first.c_str(), paths.second.c_str()) == 0 || errno == ENOENT;
  };
  if (!std::ranges::all_of(replacement.index_renames, hide_index) ||
      rename(replacement.temporary_path.c_str(), replacement.new_path.c_str()) != 0) {
    const Outcome outcome{errno};
    for (const auto& [path, hidden_path] : replacement.index_renames)
      rename(hidden_path.c_str(), path.c_str());
    return outcome;
  }
  for (const auto& [path, hidden_path] : replacement.index_renames) unlink(hidden_path.c_str());
  if (!SynchronizeDirectory(replacement.directory_path)) return {errno};
  if (replacement.existing_fd < 0) return {};
  if (!CopyContents(replacement.source_fd, replacement.existing_fd)) return {errno, true};
  unlink(replacement.new_path.c_str());
  return {};
}

// The child finishes the replacement even if this process or its process group is killed.
Outcome ApplyInChild(const Replacement& replacement) {
  absl::StatusOr<SocketPair> sockets = CreateSocketPair(SOCK_STREAM);
  const pid_t pid = sockets.ok() ? fork() : -1;
  if (pid < 0) return ApplyReplacement(replacement);
  if (pid == 0) {
    setsid();
    prctl(PR_SET_NAME, "ff-map-commit");
    const Outcome outcome = ApplyReplacement(replacement);
    SendAll(sockets->remote.Get(), &outcome, sizeof outcome);
    _exit(EXIT_SUCCESS);
  }
  sockets->remote.Reset();
  Outcome outcome{EINTR, /*has_started_copy=*/replacement.existing_fd >= 0};
  ReceiveAll(sockets->local.Get(), &outcome, sizeof outcome);
  waitpid(pid, nullptr, /*options=*/0);
  return outcome;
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
  if (struct stat status{}, other_status{}; stat(path.c_str(), &status) == 0) {
    return (S_ISREG(status.st_mode) || S_ISFIFO(status.st_mode)) &&
           stat(other_path.c_str(), &other_status) == 0 && status.st_dev == other_status.st_dev &&
           status.st_ino == other_status.st_ino;
  }
  const absl::StatusOr<std::filesystem::path> real_path = ResolveOutputPath(path);
  return real_path.ok() && real_path == ResolveOutputPath(other_path);
}

std::vector<std::string> ListIndexPaths(const std::filesystem::path& path) {
  std::vector<std::string> index_paths;
  for (const char* suffix : {".bai", ".csi", ".sbi", ".tbi", ".gzi", ".fai"}) {
    index_paths.push_back(path.native() + suffix);
  }
  if (absl::EqualsIgnoreCase(path.extension().native(), ".bam")) {
    for (const char* extension : {".bai", ".csi"}) {
      index_paths.push_back(std::filesystem::path(path).replace_extension(extension));
    }
  }
  return index_paths;
}

absl::Status ReplaceFile(int fd, const std::filesystem::path& temporary_path,
                         const std::filesystem::path& path,
                         const std::vector<std::string>& index_paths) {
  FF_ASSIGN_OR_RETURN(const UniqueFd existing_fd, PrepareDestination(fd, path));
  // Without its leading dot, the temporary name is one that no failed job deletes.
  const std::filesystem::path new_path =
      existing_fd.IsValid() ? path.parent_path() / temporary_path.filename().native().substr(1)
                            : path;
  Replacement replacement{temporary_path, new_path, path.parent_path(), fd, existing_fd.Get()};
  for (const std::filesystem::path index_path : index_paths) {
    if (std::error_code error; !exists(symlink_status(index_path, error))) continue;
    replacement.index_renames.emplace_back(
        index_path, index_path.parent_path() / absl::StrCat(temporary_path.filename().native(), ".",
                                                            replacement.index_renames.size()));
  }
  if (existing_fd.IsValid()) {
    std::cerr << absl::StrFormat(
        "flockfork: overwriting %s in place, to keep its links and owner; if that is interrupted, "
        "the complete output stays in %s\n",
        path.string(), new_path.string());
  }
  const bool is_one_call = !existing_fd.IsValid() && replacement.index_renames.empty();
  const Outcome outcome = is_one_call ? ApplyReplacement(replacement) : ApplyInChild(replacement);
  if (outcome.error_number == 0) return absl::OkStatus();
  return absl::ErrnoToStatus(
      outcome.error_number,
      outcome.has_started_copy
          ? absl::StrFormat("the complete output is in %s, but overwriting %s with it failed",
                            new_path.string(), path.string())
          : absl::StrCat(
                "cannot save output ", path.string(),
                replacement.index_renames.empty() ? "" : ", or delete its outdated index"));
}

}  // namespace flockfork
