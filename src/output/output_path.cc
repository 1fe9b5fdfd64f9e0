#include "output/output_path.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <sys/xattr.h>

#include <algorithm>

#include "base/random.h"
#include "base/socket_io.h"
#include "base/socket_pair.h"
#include "base/unique_fd.h"

namespace flockfork {
namespace {

// These include the access control list.
bool CopyExtendedAttributes(int source_fd, int target_fd) {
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

struct Replacement {
  std::string temporary_path;
  std::string path;
  std::string directory_path;
  std::vector<std::pair<std::string, std::string>> index_renames;  // To hidden names.
};

// Returns an error number, or 0. Async-signal-safe.
int ApplyReplacement(const Replacement& replacement) {
  const auto hide_index = [](const auto& paths) {
    return rename(paths.first.c_str(), paths.second.c_str()) == 0 || errno == ENOENT;
  };
  if (!std::ranges::all_of(replacement.index_renames, hide_index) ||
      rename(replacement.temporary_path.c_str(), replacement.path.c_str()) != 0) {
    const int error_number = errno;
    for (const auto& [path, hidden_path] : replacement.index_renames)
      rename(hidden_path.c_str(), path.c_str());
    return error_number;
  }
  for (const auto& [path, hidden_path] : replacement.index_renames) unlink(hidden_path.c_str());
  return SynchronizeDirectory(replacement.directory_path) ? 0 : errno;
}

// The child finishes the replacement even if this process or its process group is killed.
int ApplyInChild(const Replacement& replacement) {
  absl::StatusOr<SocketPair> sockets = CreateSocketPair(SOCK_STREAM);
  const pid_t pid = sockets.ok() ? fork() : -1;
  if (pid < 0) return ApplyReplacement(replacement);
  if (pid == 0) {
    setsid();
    prctl(PR_SET_NAME, "ff-map-commit");
    const int error_number = ApplyReplacement(replacement);
    SendAll(sockets->remote.Get(), &error_number, sizeof error_number);
    _exit(EXIT_SUCCESS);
  }
  sockets->remote.Reset();
  int error_number = EINTR;
  ReceiveAll(sockets->local.Get(), &error_number, sizeof error_number);
  waitpid(pid, nullptr, /*options=*/0);
  return error_number;
}

std::string& GetTemporaryNameTag() {
  static auto* const tag = new std::string;
  return *tag;
}

}  // namespace

bool CreatePrivateDirectory(const std::string& path) {
  if (mkdir(path.c_str(), S_IRWXU) != 0) return false;
  GrantOwnerAccess(path);
  return true;
}

void GrantOwnerAccess(const std::string& path) {
  // A needless chmod(2) could clear the set-group-ID bit, or reset an NFSv4 ACL.
  if (struct stat status{};
      stat(path.c_str(), &status) == 0 && (status.st_mode & S_IRWXU) != S_IRWXU) {
    chmod(path.c_str(), (status.st_mode & ALLPERMS) | S_IRWXU);
  }
}

bool SynchronizeDirectory(const std::string& path) {
  const UniqueFd directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // A directory that cannot be read cannot be synchronized either.
  return directory.IsValid() ? fsync(directory.Get()) == 0 : errno == EACCES || errno == ENOENT;
}

void SetTemporaryNameTag(const std::string& tag) { GetTemporaryNameTag() = tag; }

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

std::string GenerateHiddenName() {
  return absl::StrFormat("%s%s%016x", kTemporaryNamePrefix, GetTemporaryNameTag(),
                         GenerateRandom<uint64_t>());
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
  for (const char* suffix : {".bai", ".csi", ".crai", ".sbi", ".tbi", ".gzi", ".fai"}) {
    index_paths.push_back(path.native() + suffix);
  }
  if (absl::EqualsIgnoreCase(path.extension().native(), ".bam")) {
    for (const char* extension : {".bai", ".csi"}) {
      index_paths.push_back(std::filesystem::path(path).replace_extension(extension));
    }
  }
  if (absl::EqualsIgnoreCase(path.extension().native(), ".cram")) {
    index_paths.push_back(std::filesystem::path(path).replace_extension(".crai"));
  }
  return index_paths;
}

bool CopyPermissions(int source_fd, mode_t mode, int target_fd) {
  fremovexattr(target_fd, "system.posix_acl_access");  // Inherited from the directory.
  // Without the ACL, the mode could grant too much. But chmod(2) can reset an NFSv4 ACL.
  return CopyExtendedAttributes(source_fd, target_fd) &&
         fchmod(target_fd, mode & ACCESSPERMS) == 0 && CopyExtendedAttributes(source_fd, target_fd);
}

absl::Status CopyMetadata(const std::filesystem::path& path, int target_fd) {
  const auto make_refusal = [&path](const char* cause) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "a rename cannot replace output %s, because %s; remove it first, or choose another path",
        path.string(), cause));
  };
  const UniqueFd fd(open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct statx status {};
  if (!fd.IsValid() || statx(fd.Get(), "", AT_EMPTY_PATH, STATX_BASIC_STATS, &status) != 0) {
    return MakeErrnoError("cannot overwrite output %s", path.string());
  }
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
    return make_refusal("it is a mount point");
  }
  if (fchown(target_fd, status.stx_uid, status.stx_gid) != 0) {
    return make_refusal("this user cannot give a new file its owner and group");
  }
  if (!CopyPermissions(fd.Get(), status.stx_mode, target_fd)) {
    return make_refusal("its mode or extended attributes cannot be copied");
  }
  return status.stx_nlink > 1 ? make_refusal("it has further hard links") : absl::OkStatus();
}

absl::Status ReplaceFile(const std::filesystem::path& temporary_path,
                         const std::filesystem::path& path,
                         const std::vector<std::string>& index_paths,
                         const std::filesystem::path& backup_directory) {
  Replacement replacement{temporary_path, path, path.parent_path()};
  for (const std::filesystem::path index_path : index_paths) {
    if (std::error_code error; !exists(symlink_status(index_path, error))) continue;
    const bool is_beside_file =
        !backup_directory.empty() && index_path.parent_path() == path.parent_path();
    replacement.index_renames.emplace_back(
        index_path, is_beside_file ? backup_directory / index_path.filename()
                                   : index_path.parent_path() / GenerateHiddenName());
  }
  const bool has_index = !replacement.index_renames.empty();
  return absl::ErrnoToStatus(has_index ? ApplyInChild(replacement) : ApplyReplacement(replacement),
                             absl::StrCat("cannot save output ", path.string(),
                                          has_index ? ", or delete its outdated index" : ""));
}

std::vector<std::filesystem::path> ListEntries(const std::filesystem::path& directory,
                                               std::error_code& error) {
  std::vector<std::filesystem::path> paths;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (error == std::errc::no_such_file_or_directory) error.clear();
  return paths;
}

absl::Status MoveEntriesToParent(const std::filesystem::path& directory) {
  std::error_code error;
  for (const std::filesystem::path& path : ListEntries(directory, error)) {
    const std::filesystem::path new_path = directory.parent_path() / path.filename();
    if (rename(path.c_str(), new_path.c_str()) != 0 && errno != ENOENT) {
      return MakeErrnoError("cannot create %s", new_path.native());
    }
  }
  if (!error && (rmdir(directory.c_str()) == 0 || errno == ENOENT) &&
      SynchronizeDirectory(directory.parent_path())) {
    return absl::OkStatus();
  }
  return absl::ErrnoToStatus(error ? error.value() : errno, "cannot empty " + directory.native());
}

std::string ReadPathVersion(const std::filesystem::path& path) {
  const absl::StatusOr<struct statx> status =
      ReadCurrentStatus(ResolveOutputPath(path).value_or(path));
  if (!status.ok()) return absl::IsNotFound(status.status()) ? "" : "unreadable";
  return absl::StrCat(status->stx_ino, " ", status->stx_mtime.tv_sec, " ",
                      status->stx_mtime.tv_nsec);
}

absl::StatusOr<struct statx> ReadCurrentStatus(const std::filesystem::path& path) {
  // NFS revalidates the names in a directory when that is opened. FUSE revalidates a name that is
  // about to be created, and the link to a directory then always fails.
  const std::filesystem::path directory = path.parent_path();
  const UniqueFd directory_fd(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  std::ignore = link(directory.c_str(), path.c_str());
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC,
            STATX_BASIC_STATS | STATX_BTIME, &status) == 0) {
    return status;
  }
  return MakeErrnoError("cannot inspect %s", path.native());
}

}  // namespace flockfork
