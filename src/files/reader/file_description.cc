#include "files/reader/file_description.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <elf.h>
#include <fcntl.h>
#include <linux/btrfs.h>
#include <linux/btrfs_tree.h>
#include <linux/capability.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include "checkpoint/files/fanotify_group.h"
#include "checkpoint/files/file_writers.h"
#include "files/file_lookup.h"
#include "files/sqlite_files.h"
#include "process/kernel_time.h"
#include "process/mounts.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr int kFileSystemIdIndex = 3;
constexpr uint32_t kUnmappedId = UINT32_MAX - 1;
constexpr size_t kMaxSearchedEntryCount = 4096;
constexpr int kNameFlags = AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW;

int64_t GetNanoseconds(const statx_timestamp& time) {
  return ToNanoseconds(timespec{time.tv_sec, time.tv_nsec});
}

// `map_text` is that of /proc/PID/uid_map or gid_map.
uint32_t MapToHostId(uint32_t id, const std::string& map_text) {
  const std::vector<absl::string_view> words = SplitWords(map_text);
  for (size_t index = 0; index + 2 < words.size(); index += 3) {
    const uint64_t offset = id - ParseNumber(words[index]);
    if (offset < ParseNumber(words[index + 2])) return ParseNumber(words[index + 1]) + offset;
  }
  return kUnmappedId;
}

// Returns an access ACL that gives `uid` the bits `permissions`, and others those of `mode`.
std::string EncodeAcl(mode_t mode, uid_t uid, uint16_t permissions) {
  const auto get_bits = [mode](int shift) { return static_cast<uint16_t>(mode >> shift & 7); };
  const struct {
    posix_acl_xattr_header header{POSIX_ACL_XATTR_VERSION};
    posix_acl_xattr_entry entries[5];
  } acl{.entries = {{ACL_USER_OBJ, get_bits(6), 0},
                    {ACL_USER, permissions, uid},
                    {ACL_GROUP_OBJ, get_bits(3), 0},
                    {ACL_MASK, static_cast<uint16_t>(get_bits(3) | permissions), 0},
                    {ACL_OTHER, get_bits(0), 0}}};
  return {reinterpret_cast<const char*>(&acl), sizeof acl};
}

void AddExtendedAttribute(std::string name, std::string value, proto::FileAttributes& attributes) {
  proto::FileAttributes::ExtendedAttribute& attribute = *attributes.add_extended_attributes();
  attribute.set_name(std::move(name));
  attribute.set_value(std::move(value));
}

void ReadUserAttributes(int directory_fd, const char* name, proto::FileAttributes& attributes) {
  const char* const path = *name == '\0' ? "." : name;
  char buffer[XATTR_SIZE_MAX];
  const ssize_t list_bytes =
      fchdir(directory_fd) == 0 ? llistxattr(path, buffer, sizeof buffer) : 0;
  const std::string names(buffer, std::max<ssize_t>(list_bytes, 0));
  for (const absl::string_view attribute_name : absl::StrSplit(names, '\0')) {
    if (!absl::StartsWith(attribute_name, "user.")) continue;
    const ssize_t size_bytes = lgetxattr(path, attribute_name.data(), buffer, sizeof buffer);
    if (size_bytes < 0 && errno != EACCES) continue;  // A clone's kernel denies the value too.
    AddExtendedAttribute(std::string(attribute_name),
                         std::string(buffer, std::max<ssize_t>(size_bytes, 0)), attributes);
  }
}

// Returns 0 for any other file. A snapshot has the timestamps of its source.
int64_t ReadSubvolumeCreationTime(int directory_fd, const char* name,
                                  const proto::FileAttributes& attributes) {
  if (!S_ISDIR(attributes.mode()) || attributes.version().inode() != BTRFS_FIRST_FREE_OBJECTID) {
    return 0;
  }
  const UniqueFd root(openat(directory_fd, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  btrfs_ioctl_get_subvol_info_args subvolume{};
  if (GetFileSystemType(root.Get()) != BTRFS_SUPER_MAGIC ||
      ioctl(root.Get(), BTRFS_IOC_GET_SUBVOL_INFO, &subvolume) != 0) {
    return 0;
  }
  return ToNanoseconds(timespec{static_cast<time_t>(subvolume.otime.sec), subvolume.otime.nsec});
}

// The view of a clone reports a changed file only when it is opened, and an empty file gets no
// BLOCK query from a nested clone.
bool IsEmptiedInEnclosingView(int directory_fd, const char* name,
                              const proto::FileAttributes& attributes) {
  if (!S_ISREG(attributes.mode()) || attributes.version().size_bytes() != 0 ||
      GetFileSystemType(directory_fd) != OVERLAYFS_SUPER_MAGIC) {
    return false;
  }
  const UniqueFd file(openat(directory_fd, name, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  return !file.IsValid() && errno == ESTALE;
}

bool IsAccessDenied(int directory_fd, const char* name, int permission) {
  return faccessat(directory_fd, name, permission, kNameFlags | AT_EACCESS) != 0 && errno == EACCES;
}

bool HasProgramHeader(int directory_fd, const char* name) {
  const UniqueFd file(
      openat(directory_fd, name, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  std::string header(SELFMAG, '\0');
  return pread(file.Get(), header.data(), header.size(), /*offset=*/0) > 0 &&
         (header.starts_with("#!") || header == ELFMAG);
}

}  // namespace

// No server is asked for the birth time, because fuse-overlayfs never answers that request.
bool ReadFileStatus(int directory_fd, const char* name, int sync_flag, struct statx& status) {
  constexpr int kFlags = kNameFlags | AT_NO_AUTOMOUNT;
  return (sync_flag == AT_STATX_DONT_SYNC ||
          statx(directory_fd, name, kFlags | sync_flag, STATX_BASIC_STATS, &status) == 0) &&
         statx(directory_fd, name, kFlags | AT_STATX_DONT_SYNC, STATX_BASIC_STATS | STATX_BTIME,
               &status) == 0;
}

proto::InodeVersion GetInodeVersion(const struct statx& status) {
  proto::InodeVersion version;
  version.set_device(makedev(status.stx_dev_major, status.stx_dev_minor));
  version.set_inode(status.stx_ino);
  version.set_size_bytes(status.stx_size);
  version.set_modification_time_ns(GetNanoseconds(status.stx_mtime));
  version.set_change_time_ns(GetNanoseconds(status.stx_ctime));
  if ((status.stx_mask & STATX_BTIME) != 0) {
    version.set_birth_time_ns(GetNanoseconds(status.stx_btime));
  }
  return version;
}

bool FileDescriber::DescribeFile(int directory_fd, const std::string& name,
                                 proto::FileAttributes& attributes) const {
  struct statx status {};
  const auto read_status = [&](int sync_flag) {
    return ReadFileStatus(directory_fd, name.c_str(), sync_flag, status);
  };
  // The listing of a directory must not wait for the servers of the mounts in it. The root of a
  // FUSE mount has no permission bits until its server has been asked.
  if (!read_status(AT_STATX_DONT_SYNC)) return false;
  const bool is_mounted_directory =
      S_ISDIR(status.stx_mode) && (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
  const bool asks_server = !is_mounted_directory || (status.stx_mode & ACCESSPERMS) == 0;
  if (asks_server && !read_status(AT_STATX_FORCE_SYNC)) return false;

  *attributes.mutable_version() = GetInodeVersion(status);
  attributes.set_mode(status.stx_mode);
  const proto::UserNamespace& maps = setup_.user_namespace();
  const bool has_maps = setup_.has_user_namespace();
  attributes.set_uid(has_maps ? MapToHostId(status.stx_uid, maps.uid_map()) : status.stx_uid);
  attributes.set_gid(has_maps ? MapToHostId(status.stx_gid, maps.gid_map()) : status.stx_gid);
  attributes.set_link_count(status.stx_nlink);
  attributes.set_sector_count(status.stx_blocks);
  attributes.set_special_device(makedev(status.stx_rdev_major, status.stx_rdev_minor));
  attributes.set_access_time_ns(GetNanoseconds(status.stx_atime));
  if (S_ISLNK(status.stx_mode)) {
    char target[PATH_MAX];
    const ssize_t length = readlinkat(directory_fd, name.c_str(), target, sizeof target);
    // The change time must not be older than the target.
    if (length < 0 || !read_status(AT_STATX_FORCE_SYNC)) return false;
    attributes.set_link_target(target, length);
    *attributes.mutable_version() = GetInodeVersion(status);
  } else if (asks_server) {
    DescribeAccess(directory_fd, name.c_str(), attributes);
    ReadUserAttributes(directory_fd, name.c_str(), attributes);
  } else if (NeedsAcl(attributes)) {
    attributes.set_has_deferred_acl(true);
    // See DescribeAccess.
    if ((status.stx_mode & S_IRWXG) == 0) attributes.set_mode(status.stx_mode | S_IXGRP);
  }
  if (!is_mounted_directory) DescribeChange(directory_fd, name.c_str(), attributes);
  if (IsEmptiedInEnclosingView(directory_fd, name.c_str(), attributes)) {
    attributes.set_has_changed(true);
  }
  // Programs such as tar(1) do not open an empty file, so they would get no error.
  const proto::InodeVersion& version = attributes.version();
  const bool is_emptied = attributes.has_changed() && S_ISREG(status.stx_mode) &&
                          version.size_bytes() == 0 &&
                          IsAfterFork(version.modification_time_ns()) &&
                          version.birth_time_ns() != 0 && !IsAfterFork(version.birth_time_ns());
  // A clone's kernel would deny the access without a request to the view.
  const bool has_lost_access =
      !is_mounted_directory && !name.empty() && IsAfterFork(version.change_time_ns()) &&
      MayHaveLostAccess(directory_fd, name.c_str(), S_ISDIR(status.stx_mode) ? R_OK | X_OK : R_OK);
  const bool is_transient = IsTransientFile(name);
  errno = ESTALE;
  return is_transient || (!is_emptied && !has_lost_access);
}

// A write, as to another user's log, sets both timestamps.
bool FileDescriber::MayHaveLostAccess(int directory_fd, const char* name, int permission) const {
  struct statx status {};
  if (!ReadFileStatus(directory_fd, name, AT_STATX_SYNC_AS_STAT, status)) return false;
  const proto::InodeVersion version = GetInodeVersion(status);
  return IsAfterFork(version.change_time_ns()) && !IsAfterFork(version.birth_time_ns()) &&
         version.change_time_ns() != version.modification_time_ns() &&
         IsAccessDenied(directory_fd, name, permission);
}

// A checkpoint, which moves commits out of the log, changes the database itself.
bool FileDescriber::IsDisposableDatabaseFile(int directory_fd, const std::string& name) const {
  const std::string database_name = GetDatabasePath(name);
  if (database_name == name) return false;
  // In this order, no checkpoint can fall between the two.
  struct statx status {};
  const bool has_file = ReadFileStatus(directory_fd, name.c_str(), AT_STATX_FORCE_SYNC, status);
  struct statx database {};
  if ((!has_file && errno != ENOENT) || !IsSqliteDatabase(directory_fd, database_name) ||
      faccessat(directory_fd, ".", W_OK, AT_EACCESS) != 0 ||
      !ReadFileStatus(directory_fd, database_name.c_str(), AT_STATX_FORCE_SYNC, database) ||
      IsAfterFork(GetNanoseconds(database.stx_ctime))) {
    return false;
  }
  return !has_file || name.ends_with("-shm") || status.stx_size == 0 ||
         IsAfterFork(GetInodeVersion(status).birth_time_ns());
}

std::string FileDescriber::GetChangedDirectoryHandle(int directory_fd) const {
  struct statx status {};
  const bool has_changed = ReadFileStatus(directory_fd, "", AT_STATX_DONT_SYNC, status) &&
                           IsAfterFork(GetNanoseconds(status.stx_ctime));
  return has_changed ? GetFileHandle(directory_fd) : "";
}

// Some file systems have only whole seconds.
bool FileDescriber::IsAfterFork(int64_t time_ns) const {
  const int64_t fork_time_ns = setup_.fork_time_ns();
  const bool is_rounded = time_ns % kNanosecondsPerSecond == 0;
  return time_ns >= fork_time_ns - (is_rounded ? fork_time_ns % kNanosecondsPerSecond : 0);
}

void FileDescriber::DescribeMountAccess(int directory_fd, proto::FileAnswer& answer) const {
  struct statx status {};
  proto::FileAttributes attributes;
  if (!ReadFileStatus(directory_fd, "", AT_STATX_DONT_SYNC, status) ||
      (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 ||
      !DescribeFile(directory_fd, "", attributes) || !NeedsAcl(attributes)) {
    return;
  }
  if (attributes.has_deferred_acl()) DescribeAccess(directory_fd, "", attributes);
  *answer.mutable_attributes() = std::move(attributes);
}

// The kernel consults no ACL for the owner, and capabilities override it.
bool FileDescriber::NeedsAcl(const proto::FileAttributes& attributes) const {
  const uid_t uid = setup_.credentials().user_ids(kFileSystemIdIndex);
  return uid != attributes.uid() && uid != 0;
}

bool FileDescriber::OverridesModes() const {
  return (setup_.credentials().effective_capabilities() &
          (CAP_TO_MASK(CAP_DAC_OVERRIDE) | CAP_TO_MASK(CAP_DAC_READ_SEARCH))) != 0;
}

// ACLs, file servers and groups without a mapping can all differ from what the mode says.
void FileDescriber::DescribeAccess(int directory_fd, const char* name,
                                   proto::FileAttributes& attributes) const {
  const proto::Credentials& credentials = setup_.credentials();
  const uid_t uid = credentials.user_ids(kFileSystemIdIndex);
  const bool is_member =
      attributes.gid() == credentials.group_ids(kFileSystemIdIndex) ||
      std::ranges::count(credentials.supplementary_groups(), attributes.gid()) > 0;
  const bool is_owner = uid == attributes.uid();
  const int class_shift = is_member ? 3 : 0;
  const uint16_t mode_permissions = attributes.mode() >> (is_owner ? 6 : class_shift) & 7;
  const bool needs_acl = NeedsAcl(attributes);
  uint16_t permissions = 0;
  for (const int permission : {R_OK, W_OK, X_OK}) {
    const bool may_lack_search = permission == X_OK && is_owner && S_ISDIR(attributes.mode()) &&
                                 (mode_permissions & X_OK) == 0;
    if (permission != R_OK && !needs_acl && !may_lack_search) continue;
    if (faccessat(directory_fd, name, permission, kNameFlags | AT_EACCESS) == 0) {
      permissions |= permission;
    } else if (errno != EACCES) {
      permissions |= mode_permissions & permission;
    }
  }
  attributes.set_is_readable((permissions & R_OK) != 0);
  if (needs_acl && permissions != mode_permissions) {
    AddExtendedAttribute(kAccessAclName, EncodeAcl(attributes.mode(), uid, permissions),
                         attributes);
  }
  // Only the mode can grant the owner more, and the kernel skips the ACL without a group bit.
  if ((permissions & ~mode_permissions) == 0 || OverridesModes()) return;
  if (is_owner || (needs_acl && (attributes.mode() & S_IRWXG) == 0)) {
    attributes.set_mode(attributes.mode() | permissions << (is_owner ? 6 : 3));
  }
}

// Unlike a copy with its original's times, a renamed directory has entries with old change times.
bool FileDescriber::WasDirectoryRenamed(int directory_fd, const std::string& name) const {
  struct statx status {};
  // The first call spares the server of a mount.
  if (!ReadFileStatus(directory_fd, name.c_str(), AT_STATX_DONT_SYNC, status) ||
      !S_ISDIR(status.stx_mode) || (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 ||
      !ReadFileStatus(directory_fd, name.c_str(), AT_STATX_FORCE_SYNC, status) ||
      !IsAfterFork(GetNanoseconds(status.stx_ctime)) ||
      GetNanoseconds(status.stx_ctime) == GetNanoseconds(status.stx_mtime)) {
    return false;
  }
  const UniqueFd directory(openat(directory_fd, name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  const absl::StatusOr<std::vector<std::string>> names =
      ListDirectory(directory.Get(), /*max_count=*/1);
  return names.ok() && !names->empty() &&
         ReadFileStatus(directory.Get(), names->front().c_str(), AT_STATX_DONT_SYNC, status) &&
         !IsAfterFork(GetNanoseconds(status.stx_ctime));
}

// Any other name would also match the archiving of an unrelated directory.
bool FileDescriber::HasRenamedPredecessor(int directory_fd, const struct statx& status,
                                          std::string_view name) const {
  if (std::string version = GetInodeVersion(status).SerializeAsString();
      version != listed_version_) {
    listed_version_ = std::move(version);
    listed_names_ =
        ListDirectory(directory_fd, kMaxSearchedEntryCount).value_or(std::vector<std::string>());
  }
  return std::ranges::any_of(listed_names_, [&](const std::string& other) {
    const bool is_derived = other.size() > name.size() && other.starts_with(name) &&
                            absl::ascii_ispunct(other[name.size()]);
    return (is_derived || other == "old" || other == "previous" || other == "backup") &&
           WasDirectoryRenamed(directory_fd, other);
  });
}

// Nearly every data file lacks the permission to execute, and touch(1) sets both timestamps.
bool FileDescriber::LacksUsualPermission(int directory_fd, const char* name,
                                         const proto::FileAttributes& attributes) const {
  const auto is_denied = [&](int permission) {
    return IsAccessDenied(directory_fd, name, permission);
  };
  const proto::InodeVersion& version = attributes.version();
  if (is_denied(R_OK)) return true;
  if (version.change_time_ns() == version.modification_time_ns()) return false;
  const bool is_owner = attributes.uid() == setup_.credentials().user_ids(kFileSystemIdIndex);
  return (is_owner && is_denied(W_OK)) ||
         (is_denied(X_OK) &&
          (!absl::StrContains(name, '.') || HasProgramHeader(directory_fd, name)));
}

void FileDescriber::DescribeChange(int directory_fd, const char* name,
                                   proto::FileAttributes& attributes) const {
  const proto::InodeVersion& version = attributes.version();
  if (IsAfterFork(ReadSubvolumeCreationTime(directory_fd, name, attributes))) {
    attributes.set_has_changed(true);
    return;
  }
  if (!IsAfterFork(version.change_time_ns())) return;
  // The builder of a file system image chooses its timestamps.
  const UniqueFd file(openat(directory_fd, name, O_PATH | O_NOFOLLOW | O_CLOEXEC));
  const FileSystemKind kind = GetFileSystemKind(file.Get());
  if (kind == FileSystemKind::kImmutable) return;
  if (!S_ISDIR(attributes.mode()) || IsAfterFork(version.birth_time_ns())) {
    attributes.set_has_changed(true);
    // The daemon knows whether the change was one of its attributes, or a replacement.
    if (!S_ISREG(attributes.mode()) || kind == FileSystemKind::kOther ||
        version.birth_time_ns() == 0)
      return;
    const bool is_suspect =
        IsAfterFork(version.birth_time_ns())
            ? !absl::StrContains(name, '.') && IsAccessDenied(directory_fd, name, X_OK) &&
                  HasProgramHeader(directory_fd, name)
            : version.size_bytes() == 0 || LacksUsualPermission(directory_fd, name, attributes);
    if (is_suspect) attributes.set_handle(GetFileHandle(file.Get()));
    return;
  }
  // A change of the entries sets both timestamps. A rename sets only one, and those of the
  // enclosing directory. After both, only the directory that has lost this name shows a swap. The
  // daemon knows better where it watches the file system.
  const bool has_equal_times = version.change_time_ns() == version.modification_time_ns();
  if (!has_equal_times || (kind == FileSystemKind::kOther && *name != '\0')) {
    struct statx enclosing {};
    attributes.set_has_changed(
        !ReadFileStatus(directory_fd, "", AT_STATX_FORCE_SYNC, enclosing) ||
        (IsAfterFork(GetNanoseconds(enclosing.stx_ctime)) &&
         (!has_equal_times || HasRenamedPredecessor(directory_fd, enclosing, name))));
  }
  attributes.set_handle(GetFileHandle(file.Get()));
}

}  // namespace flockfork
