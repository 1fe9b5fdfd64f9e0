#include "restore/confinement/mount_tree.h"

#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>

#include "process/file_credentials.h"
#include "process/limits.h"

namespace flockfork {
namespace {

// A listing of such a directory fails, instead of omitting what the parent sees there.
constexpr mode_t kSearchOnlyMode = 0111;
constexpr char kSingleFileName[] = "file";
constexpr uint64_t kStatfsNoSymfollow = 0x2000;  // ST_NOSYMFOLLOW, which glibc 2.36 lacks.

// Returns 0 on failure. Does not ask the server of a network file system.
dev_t GetDevice(int fd) {
  struct statx status {};
  statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, /*mask=*/0, &status);
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

absl::Status SetAttributes(int mount_fd, unsigned flags, mount_attr attributes) {
  if (mount_setattr(mount_fd, "", AT_EMPTY_PATH | flags, &attributes, sizeof attributes) != 0) {
    return MakeErrnoError("mount_setattr(attributes=%#x) failed", attributes.attr_set);
  }
  return absl::OkStatus();
}

// Returns the mode bits of each permission that the guest lacks, which an ACL can cause too.
mode_t GetDeniedModeBits(int directory_fd, const proto::Credentials& credentials) {
  const ScopedFileCredentials guest_credentials(credentials);
  mode_t bits = 0;
  for (const int permission : {R_OK, W_OK, X_OK}) {
    if (faccessat(directory_fd, "", permission, AT_EACCESS | AT_EMPTY_PATH) != 0 &&
        errno != EROFS) {
      bits |= permission * 0111;
    }
  }
  return bits;
}

bool CreateNode(int directory_fd, const char* name, const proto::CopiedFile& file) {
  if (S_ISDIR(file.mode())) return mkdirat(directory_fd, name, 0) == 0;
  if (S_ISLNK(file.mode())) return symlinkat(file.link_target().c_str(), directory_fd, name) == 0;
  return mknodat(directory_fd, name, file.mode(), file.device()) == 0;
}

absl::Status CreateFile(int root_fd, const std::filesystem::path& path,
                        const proto::CopiedFile& file) {
  FF_ASSIGN_OR_RETURN(const UniqueFd directory, OpenWithoutLinks(root_fd, path.parent_path()));
  const std::string name = path.empty() ? "." : path.filename();
  if ((!path.empty() && !CreateNode(directory.Get(), name.c_str(), file)) ||
      fchownat(directory.Get(), name.c_str(), file.uid(), file.gid(), AT_SYMLINK_NOFOLLOW) != 0 ||
      (!S_ISLNK(file.mode()) && fchmodat(directory.Get(), name.c_str(), file.mode(), 0) != 0)) {
    return MakeErrnoError("creating %s failed", path.native());
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<UniqueFd> CreateBindMount(int source_fd, bool is_recursive,
                                         uint64_t recursive_attributes, uint64_t propagation) {
  const unsigned flags = is_recursive ? AT_RECURSIVE : 0;
  UniqueFd mount(
      open_tree(source_fd, "", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH | flags));
  if (!mount.IsValid()) return MakeErrnoError("open_tree failed");
  FF_RETURN_IF_ERROR(SetAttributes(mount.Get(), flags,
                                   {.attr_set = recursive_attributes, .propagation = propagation}));
  return mount;
}

bool IsTemporaryDirectory(const std::string& path) {
  return path == "/tmp" || path == "/var/tmp" || path == "/dev/shm";
}

absl::StatusOr<UniqueFd> MountTree::CreateTmpfs(
    const google::protobuf::RepeatedPtrField<proto::CopiedFile>& files,
    const std::vector<std::string>& options) {
  FF_ASSIGN_OR_RETURN(UniqueFd root, CreateDetachedMount("tmpfs", options, /*attributes=*/0));
  own_devices_.insert(GetDevice(root.Get()));
  if (S_ISDIR(files[0].mode())) {
    for (const auto& file : files) FF_RETURN_IF_ERROR(CreateFile(root.Get(), file.path(), file));
    return root;
  }
  // Linux 6.1 binds only attached mounts. The tree's root covers this one later.
  FF_RETURN_IF_ERROR(CreateFile(root.Get(), kSingleFileName, files[0]));
  FF_RETURN_IF_ERROR(MoveMount(root.Get(), AT_FDCWD, "/"));
  FF_ASSIGN_OR_RETURN(const UniqueFd file,
                      OpenWithoutLinks(root.Get(), kSingleFileName, O_PATH | O_NOFOLLOW));
  return CreateBindMount(file.Get(), /*is_recursive=*/false);
}

void MountTree::AddOverlay(int root_fd) { own_devices_.insert(GetDevice(root_fd)); }

absl::StatusOr<UniqueFd> MountTree::OpenPath(const std::string& path) const {
  return OpenWithoutLinks(root_.Get(), path);
}

absl::StatusOr<UniqueFd> MountTree::CreateMountPoint(const std::filesystem::path& path,
                                                     bool is_directory) {
  std::filesystem::path prefix = "/";
  FF_ASSIGN_OR_RETURN(UniqueFd current, OpenPath(prefix));
  for (const std::filesystem::path& name : path.relative_path()) {
    if (absl::IsNotFound(OpenWithoutLinks(current.Get(), name).status())) {
      if (!own_devices_.contains(GetDevice(current.Get()))) {
        FF_ASSIGN_OR_RETURN(current, ReplaceWithTmpfs(prefix, current.Get()));
      }
      proto::CopiedFile file;
      file.set_mode(is_directory || prefix / name != path ? S_IFDIR | kSearchOnlyMode : S_IFSOCK);
      FF_RETURN_IF_ERROR(CreateFile(current.Get(), name, file));
    }
    FF_ASSIGN_OR_RETURN(current, OpenWithoutLinks(current.Get(), name));
    prefix /= name;
  }
  return current;
}

// Covers a directory of the host with a tmpfs that has a bind mount of each entry, and so can take
// another entry. The clone may not add files, which would be lost, except to a temporary directory.
absl::StatusOr<UniqueFd> MountTree::ReplaceWithTmpfs(const std::string& path, int directory_fd) {
  struct stat status {};
  struct statvfs file_system {};
  if (fstat(directory_fd, &status) != 0 || fstatvfs(directory_fd, &file_system) != 0) {
    return MakeErrnoError("fstat of %s failed", path);
  }
  FF_ASSIGN_OR_RETURN(const auto names, ListDirectory(directory_fd, kMaxMountCount + 1));
  if (names.size() > kMaxMountCount) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "this host lacks the mount point, and %s has over %d entries", path, kMaxMountCount));
  }
  google::protobuf::RepeatedPtrField<proto::CopiedFile> files;
  proto::CopiedFile& root = *files.Add();
  root.set_mode(status.st_mode & ~GetDeniedModeBits(directory_fd, credentials_));
  root.set_uid(status.st_uid);
  root.set_gid(status.st_gid);
  std::vector<std::pair<std::string, UniqueFd>> entry_mounts;
  for (const std::string& name : names) {
    const auto entry = OpenWithoutLinks(directory_fd, name, O_PATH | O_NOFOLLOW);
    if (!entry.ok() || fstat(entry->Get(), &status) != 0) continue;
    proto::CopiedFile& file = *files.Add();
    file.set_path(name);
    if (S_ISLNK(status.st_mode)) {
      file.set_mode(S_IFLNK);
      file.set_uid(status.st_uid);
      file.set_link_target(ReadLinkTarget(entry->Get()));
      continue;
    }
    file.set_mode(S_ISDIR(status.st_mode) ? S_IFDIR : S_IFSOCK);
    absl::StatusOr<UniqueFd> mount = CreateBindMount(entry->Get(), /*is_recursive=*/true);
    if (mount.ok()) entry_mounts.emplace_back(name, *std::move(mount));
  }
  uint64_t attributes = MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV;
  if ((file_system.f_flag & ST_NOEXEC) != 0) attributes |= MOUNT_ATTR_NOEXEC;
  if ((file_system.f_flag & kStatfsNoSymfollow) != 0) attributes |= MOUNT_ATTR_NOSYMFOLLOW;
  if ((file_system.f_flag & ST_RDONLY) != 0 || !IsTemporaryDirectory(path)) {
    attributes |= MOUNT_ATTR_RDONLY;
  }
  FF_ASSIGN_OR_RETURN(UniqueFd tmpfs, CreateTmpfs(files));
  FF_ASSIGN_OR_RETURN(UniqueFd directory, OpenWithoutLinks(tmpfs.Get(), "."));
  FF_RETURN_IF_ERROR(AttachMount(std::move(tmpfs), path, directory_fd, attributes));
  for (const auto& [name, mount] : entry_mounts) {
    // This fails if the entry has been deleted meanwhile.
    MoveMount(mount.Get(), directory.Get(), name.c_str()).IgnoreError();
  }
  return directory;
}

absl::Status MountTree::PinDirectory(const std::filesystem::path& directory) const {
  std::filesystem::path prefix = "/";
  for (const std::filesystem::path& name : directory.relative_path()) {
    FF_ASSIGN_OR_RETURN(const UniqueFd fd, OpenPath(prefix /= name));
    struct statx status {};
    statx(fd.Get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, /*mask=*/0, &status);
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) continue;
    FF_ASSIGN_OR_RETURN(
        const UniqueFd mount,
        CreateBindMount(fd.Get(), /*is_recursive=*/true, /*recursive_attributes=*/0, MS_SLAVE));
    FF_RETURN_IF_ERROR(MoveMount(mount.Get(), fd.Get()));
  }
  return absl::OkStatus();
}

absl::Status MountTree::AttachMount(UniqueFd mount, const std::string& path, int mount_point_fd,
                                    uint64_t attributes) {
  if (path == "/") {
    FF_RETURN_IF_ERROR(MoveMount(mount.Get(), AT_FDCWD, "/"));
    root_.Reset(fcntl(mount.Get(), F_DUPFD_CLOEXEC, 0));
  } else {
    FF_RETURN_IF_ERROR(MoveMount(mount.Get(), mount_point_fd));
  }
  if (!own_devices_.contains(GetDevice(mount.Get()))) {
    return SetAttributes(mount.Get(), /*flags=*/0, {.attr_set = attributes});
  }
  deferred_attributes_.emplace_back(std::move(mount), attributes);  // It may need mount points.
  return absl::OkStatus();
}

absl::StatusOr<UniqueFd> MountTree::FinishTree() {
  for (const auto& [mount, attributes] : deferred_attributes_) {
    FF_RETURN_IF_ERROR(SetAttributes(mount.Get(), /*flags=*/0, {.attr_set = attributes}));
  }
  return std::move(root_);
}

}  // namespace flockfork
