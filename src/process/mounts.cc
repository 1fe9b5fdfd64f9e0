#include "process/mounts.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <dirent.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <memory>

#include "base/random.h"
#include "base/text_file.h"
#include "process/file_identity.h"
#include "process/kernel_time.h"

namespace flockfork {

bool IsWithin(absl::string_view path, absl::string_view directory) {
  return absl::ConsumePrefix(&path, absl::StripSuffix(directory, "/")) &&
         (path.empty() || path.front() == '/');
}

std::string RebasePath(absl::string_view path, absl::string_view old_directory,
                       absl::string_view new_directory) {
  if (path == old_directory) return std::string(new_directory);
  return absl::StrCat(absl::StripSuffix(new_directory, "/"),
                      path.substr(absl::StripSuffix(old_directory, "/").size()));
}

bool IsSystemPath(absl::string_view path) {
  return (IsWithin(path, "/dev") || IsWithin(path, "/proc") || IsWithin(path, "/run") ||
          IsWithin(path, "/sys")) &&
         !IsDataPathInSystemDirectory(path);
}

bool IsDataPathInSystemDirectory(absl::string_view path) {
  return IsWithin(path, "/dev/shm") || IsWithin(path, "/run/media");
}

absl::StatusOr<UniqueFd> OpenWithoutLinks(int root_fd, const std::string& path, uint64_t flags) {
  const open_how how{.flags = flags | O_CLOEXEC, .resolve = RESOLVE_IN_ROOT | RESOLVE_NO_SYMLINKS};
  UniqueFd file(static_cast<int>(
      syscall(SYS_openat2, root_fd, path.empty() ? "." : path.c_str(), &how, sizeof how)));
  if (!file.IsValid()) return MakeErrnoError("opening %s failed", path);
  return file;
}

std::string ReadLinkTarget(int fd) {
  std::array<char, PATH_MAX> buffer{};
  const ssize_t length = readlinkat(fd, "", buffer.data(), buffer.size());
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(length, 0))};
}

absl::StatusOr<std::vector<std::string>> ListDirectory(int directory_fd, size_t max_count) {
  FF_ASSIGN_OR_RETURN(UniqueFd fd, OpenWithoutLinks(directory_fd, ".", O_RDONLY | O_DIRECTORY));
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(fdopendir(fd.Release()), closedir);
  if (directory == nullptr) return MakeErrnoError("fdopendir failed");
  std::vector<std::string> names;
  while (names.size() < max_count) {
    const dirent* entry = readdir(directory.get());  // NOLINT(concurrency-mt-unsafe): not shared.
    if (entry == nullptr) break;
    const std::string name = entry->d_name;
    if (name != "." && name != "..") names.push_back(name);
  }
  return names;
}

const std::string& GetBootId() {
  static const std::string kBootId = ReadTextFile("/proc/sys/kernel/random/boot_id")
                                         .value_or(absl::StrCat(GenerateRandom<uint64_t>()));
  return kBootId;
}

absl::StatusOr<proto::InodeIdentity> GetInodeIdentity(int fd, bool is_local) {
  FF_ASSIGN_OR_RETURN(const proto::FileIdentity file, GetFileIdentity(fd));
  proto::InodeIdentity identity;
  identity.set_file_system_id(file.file_system_id());
  identity.set_inode(file.inode());
  if (!is_local) return identity;
  identity.set_boot_id(GetBootId());
  struct statx status {};
  if (statx(fd, "", AT_EMPTY_PATH, STATX_BTIME, &status) != 0) {
    return MakeErrnoError("statx(fd=%d) failed", fd);
  }
  const timespec birth_time{status.stx_btime.tv_sec, status.stx_btime.tv_nsec};
  identity.set_inode(file.inode() ^ ToNanoseconds(birth_time));
  return identity;
}

absl::Status MoveMount(int mount_fd, int directory_fd, const char* path) {
  if (move_mount(mount_fd, "", directory_fd, path,
                 MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH) != 0) {
    return MakeErrnoError("move_mount failed");
  }
  return absl::OkStatus();
}

absl::StatusOr<UniqueFd> CreateDetachedMount(int context_fd,
                                             const std::vector<std::string>& options,
                                             uint64_t attributes) {
  for (const std::string& option : options) {
    const std::vector<std::string> parts = absl::StrSplit(option, absl::MaxSplits('=', 1));
    const bool is_flag = parts.size() == 1;
    if (fsconfig(context_fd, is_flag ? FSCONFIG_SET_FLAG : FSCONFIG_SET_STRING, parts[0].c_str(),
                 is_flag ? nullptr : parts[1].c_str(), 0) != 0) {
      return MakeErrnoError("setting the mount option %s failed", option);
    }
  }
  if (fsconfig(context_fd, FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return MakeErrnoError("creating the file system failed");
  }
  UniqueFd root(fsmount(context_fd, FSMOUNT_CLOEXEC, attributes));
  if (!root.IsValid()) return MakeErrnoError("fsmount failed");
  return root;
}

absl::StatusOr<UniqueFd> CreateDetachedMount(const std::string& file_system_type,
                                             const std::vector<std::string>& options,
                                             uint64_t attributes) {
  const UniqueFd context(fsopen(file_system_type.c_str(), FSOPEN_CLOEXEC));
  if (!context.IsValid()) return MakeErrnoError("fsopen(%s) failed", file_system_type);
  absl::StatusOr<UniqueFd> root = CreateDetachedMount(context.Get(), options, attributes);
  if (!root.ok()) return AddContext(root.status(), "mounting " + file_system_type);
  return root;
}

}  // namespace flockfork
