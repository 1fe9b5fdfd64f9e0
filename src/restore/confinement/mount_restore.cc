#include "restore/confinement/mount_restore.h"

#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "process/file_credentials.h"
#include "process/mount_table.h"
#include "restore/confinement/mount_tree.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

enum class InodeMatch { kOtherFileSystem, kOtherInode, kSameInode };

// The local file systems of machines that were installed from one disk image have equal IDs.
InodeMatch CompareInode(int fd, const proto::InodeIdentity& expected) {
  const absl::StatusOr<proto::InodeIdentity> actual =
      GetInodeIdentity(fd, /*is_local=*/!expected.boot_id().empty());
  if (!actual.ok()) return InodeMatch::kOtherInode;
  if (actual->file_system_id() != expected.file_system_id() ||
      actual->boot_id() != expected.boot_id()) {
    return InodeMatch::kOtherFileSystem;
  }
  return actual->inode() == expected.inode() ? InodeMatch::kSameInode : InodeMatch::kOtherInode;
}

// On a file system that the parent's host has too, a source must be the same file. The guest must
// also be able to reach it, because the private /tmp of another job may have the same path. Only a
// local file system is exempt: NFS and FUSE report no ID, and a user's server chooses inode
// numbers.
bool IsPermittedSource(const proto::Mount& mount, int source_fd, bool is_reachable) {
  if (!mount.has_source_identity()) return is_reachable;
  const InodeMatch match = CompareInode(source_fd, mount.source_identity());
  if (is_reachable) return match != InodeMatch::kOtherInode;
  return match == InodeMatch::kSameInode && !mount.source_identity().boot_id().empty();
}

// Does not ask a file server. Another user's FUSE mount reports no type.
bool IsDirectory(int fd) {
  struct statx status {};
  return statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) != 0 ||
         S_ISDIR(status.stx_mode);
}

absl::StatusOr<uint64_t> ReadMountIdOfPath(const char* path) {
  struct statx status {};
  if (statx(AT_FDCWD, path, AT_STATX_DONT_SYNC, STATX_MNT_ID, &status) != 0) {
    return MakeErrnoError("statx(%s) failed", path);
  }
  return status.stx_mnt_id;
}

class MountRestorer {
 public:
  MountRestorer(const MountRequest& request, MountTable host_mounts)
      : request_(request), host_mounts_(std::move(host_mounts)), tree_(request.credentials) {}

  absl::StatusOr<UniqueFd> BuildRoot() {
    OpenHostSources();
    // A bind mount of the root directory would include the mounts that the next steps put there.
    FF_RETURN_IF_ERROR(ApplyStep(&MountRestorer::BindHostSource));
    FF_RETURN_IF_ERROR(ApplyStep(&MountRestorer::MaskOmittedHostMounts));
    FF_RETURN_IF_ERROR(ApplyStep(&MountRestorer::MountPrivateSource));
    FF_RETURN_IF_ERROR(ApplyStep(&MountRestorer::CreateOwnSource));
    FF_RETURN_IF_ERROR(ApplyStep(&MountRestorer::AttachSource));
    FF_RETURN_IF_ERROR(AddContext(AttachSocket(), "mounting " + request_.socket_path));
    return tree_.FinishTree();
  }

 private:
  using Step = absl::Status (MountRestorer::*)(PlannedMount&, UniqueFd& source);

  // A step drops its mount by returning Cancelled.
  absl::Status ApplyStep(Step step) {
    for (auto entry = plan_.begin(); entry != plan_.end();) {
      const absl::Status status = (this->*step)(entry->second, sources_[entry->first]);
      if (absl::IsCancelled(status) && entry->first != "/") {
        entry = plan_.erase(entry);
        continue;
      }
      FF_RETURN_IF_ERROR(AddContext(status, "restoring the mount at " + entry->first));
      ++entry;
    }
    return absl::OkStatus();
  }

  UniqueFd OpenHostPath(const proto::Mount& mount) const {
    if (mount.host_path().empty()) return {};
    const uint64_t flags = O_PATH | (mount.is_directory() ? O_DIRECTORY : 0);  // Triggers autofs.
    return OpenWithoutLinks(host_root_.Get(), mount.host_path(), flags).value_or(UniqueFd());
  }

  void OpenHostSources() {
    const ScopedFileCredentials guest_credentials(request_.credentials);
    for (const auto& [path, entry] : plan_) {
      if (entry.source != MountSource::kServed) sources_[path] = OpenHostPath(entry.mount);
    }
  }

  // Returns an invalid descriptor if the clone may not have this host's path.
  absl::StatusOr<UniqueFd> BindHostPath(PlannedMount& entry, UniqueFd source) const {
    proto::Mount& mount = entry.mount;
    const bool is_reachable = source.IsValid();
    if (!is_reachable) source = OpenHostPath(mount);
    if (!source.IsValid()) {
      if (mount.is_optional() && entry.source == MountSource::kHost) return absl::CancelledError();
      return source;
    }
    if (mount.is_optional()) mount.set_is_directory(IsDirectory(source.Get()));
    if (!IsPermittedSource(mount, source.Get(), is_reachable)) return UniqueFd();
    entry.has_overlay &= mount.is_directory();
    // Each other mount below a shared one has a source of its own.
    if (entry.has_overlay ||
        (entry.source == MountSource::kShared && mount.network_key() != kAutomountKey)) {
      mount.set_is_recursive(false);
    }
    absl::StatusOr<UniqueFd> bind_mount =
        CreateBindMount(source.Get(), mount.is_recursive(), mount.recursive_attributes(),
                        mount.receives_mounts() ? MS_SLAVE : MS_PRIVATE);
    // The kernel refuses to bind some mounts, such as an unbindable one.
    if (absl::IsInvalidArgument(bind_mount.status())) return UniqueFd();
    return bind_mount;
  }

  // A bind mount that omits a mount of this host would show the files below that one, which the
  // kernel lets no user do. Adds a placeholder for each.
  absl::Status MaskOmittedHostMounts(PlannedMount& enclosing, UniqueFd& source) {
    if (!source.IsValid() || enclosing.source != MountSource::kHost) return absl::OkStatus();
    const proto::Mount& mount = enclosing.mount;
    for (const MountEntry* entry : host_mounts_.ListMountsBelow(mount.host_path())) {
      if (mount.is_recursive() && !entry->is_unbindable) continue;
      const std::string path =
          RebasePath(entry->mount_point, mount.host_path(), mount.mount_point());
      if (FindPlannedMount(plan_, path) != &enclosing) continue;
      const auto root = OpenWithoutLinks(host_root_.Get(), entry->mount_point);
      proto::Mount& placeholder = plan_[path].mount;
      placeholder.set_mount_point(path);
      placeholder.set_is_optional(true);
      placeholder.set_is_directory(!root.ok() || IsDirectory(root->Get()));
    }
    return absl::OkStatus();
  }

  absl::Status BindHostSource(PlannedMount& entry, UniqueFd& source) {
    if (entry.mount.file_system_type() == "proc" && entry.mount.options().empty()) {
      FF_ASSIGN_OR_RETURN(const UniqueFd procfs, OpenWithoutLinks(host_root_.Get(), "/proc"));
      FF_ASSIGN_OR_RETURN(source, CreateBindMount(procfs.Get(), /*is_recursive=*/false));
    }
    if (entry.source == MountSource::kNew || entry.source == MountSource::kServed)
      return absl::OkStatus();
    FF_ASSIGN_OR_RETURN(source, BindHostPath(entry, std::move(source)));
    if (source.IsValid()) return absl::OkStatus();
    entry.has_overlay = false;
    if (view_.served_mount.IsValid() && !IsSystemPath(entry.mount.host_path()))
      entry.source = MountSource::kServed;
    return absl::OkStatus();
  }

  // All served mounts are parts of one overlay.
  absl::Status MountPrivateSource(PlannedMount& entry, UniqueFd& source) {
    proto::Mount& mount = entry.mount;
    if (entry.has_overlay) {
      FF_ASSIGN_OR_RETURN(
          const UniqueFd overlay,
          MountOverlay(std::move(source), mount.mount_point(), /*is_served=*/false));
      FF_ASSIGN_OR_RETURN(source, CreateBindMount(overlay.Get(), /*is_recursive=*/false));
    }
    if (entry.source != MountSource::kServed) return absl::OkStatus();
    if (!served_root_.IsValid()) {
      FF_ASSIGN_OR_RETURN(served_root_,
                          MountOverlay(std::move(view_.served_mount), "/", /*is_served=*/true));
    }
    const absl::StatusOr<UniqueFd> file =
        OpenWithoutLinks(served_root_.Get(), mount.mount_point(), O_PATH | O_NOFOLLOW);
    // ESTALE is Aborted. An enclosing mount has changed, which fails only the processes that use
    // it.
    if (absl::IsNotFound(file.status()) || absl::IsPermissionDenied(file.status()) ||
        (absl::IsAborted(file.status()) && mount.is_optional())) {
      if (mount.is_optional()) mount.set_is_directory(true);  // For its placeholder.
      return absl::OkStatus();
    }
    FF_RETURN_IF_ERROR(file.status());
    mount.set_is_directory(IsDirectory(file->Get()));
    FF_ASSIGN_OR_RETURN(source, CreateBindMount(file->Get(), /*is_recursive=*/false));
    return absl::OkStatus();
  }

  absl::StatusOr<UniqueFd> MountOverlay(UniqueFd lower, const std::string& path, bool is_served) {
    FF_ASSIGN_OR_RETURN(UniqueFd overlay,
                        view_.layers.MountOverlay(std::move(lower), path, is_served));
    tree_.AddOverlay(overlay.Get());
    return overlay;
  }

  absl::Status CreateOwnSource(PlannedMount& entry, UniqueFd& source) {
    if (source.IsValid()) return absl::OkStatus();
    FF_ASSIGN_OR_RETURN(source, CreateFileSystem(entry.mount));
    return absl::OkStatus();
  }

  absl::StatusOr<UniqueFd> CreateFileSystem(const proto::Mount& mount) {
    const std::vector<std::string> options(mount.options().begin(), mount.options().end());
    const std::string& type = mount.file_system_type();
    if (type == "tmpfs") return tree_.CreateTmpfs(mount.files(), options);
    if (type == "devpts") return CreateDetachedMount(type, options, /*attributes=*/0);
    if (type == "proc") {
      return CreateDetachedMount(request_.procfs_contexts.at(mount.mount_point()).Get(), options,
                                 /*attributes=*/0);
    }
    // A placeholder hides what the missing source would. It cannot be listed or opened, so that it
    // does not pass for an empty directory or file.
    google::protobuf::RepeatedPtrField<proto::CopiedFile> files;
    if (IsTemporaryDirectory(mount.mount_point())) {
      files.Add()->set_mode(S_IFDIR | 01777);
    } else {
      files.Add()->set_mode(mount.is_directory() ? S_IFDIR | 0111 : S_IFSOCK);
      placeholder_paths_.insert(mount.mount_point());
    }
    return tree_.CreateTmpfs(files);
  }

  // A rename on a shared file system is detected. On any other, only an earlier clone of this host
  // could have made one, which is prevented.
  absl::Status EnsureDirectoryIsUnmoved(const proto::Mount& mount,
                                        const PlannedMount& enclosing) const {
    if (!mount.has_directory_identity()) return absl::OkStatus();
    const auto expected_path = std::filesystem::path(mount.mount_point()).parent_path();
    std::filesystem::path path = expected_path;
    while (path != "/" && absl::IsNotFound(tree_.OpenPath(path).status())) {
      path = path.parent_path();
    }
    // An overlay has a file system ID of its own.
    FF_ASSIGN_OR_RETURN(
        const UniqueFd directory,
        enclosing.has_overlay
            ? OpenWithoutLinks(host_root_.Get(),
                               RebasePath(path.native(), enclosing.mount.mount_point(),
                                          enclosing.mount.host_path()))
            : OpenMountPoint(path));
    const InodeMatch match = CompareInode(directory.Get(), mount.directory_identity());
    if (match == InodeMatch::kOtherFileSystem) return tree_.PinDirectory(path);
    if (match == InodeMatch::kSameInode && path == expected_path) return absl::OkStatus();
    return absl::FailedPreconditionError(
        absl::StrFormat("%s has been renamed or removed since the fork, so the clone could see "
                        "what the mount hides",
                        expected_path.native()));
  }

  // A network file system can deny root what it permits the guest.
  absl::StatusOr<UniqueFd> OpenMountPoint(const std::string& path) const {
    absl::StatusOr<UniqueFd> mount_point = tree_.OpenPath(path);
    if (!absl::IsPermissionDenied(mount_point.status())) return mount_point;
    const ScopedFileCredentials guest_credentials(request_.credentials);
    return tree_.OpenPath(path);
  }

  absl::Status AttachSource(PlannedMount& entry, UniqueFd& source) {
    const proto::Mount& mount = entry.mount;
    const std::string& path = mount.mount_point();
    const bool is_placeholder = placeholder_paths_.contains(path);
    const uint64_t attributes = mount.attributes() | (is_placeholder ? MOUNT_ATTR_RDONLY : 0);
    if (path == "/") return tree_.AttachMount(std::move(source), path, -1, attributes);
    // A served mount shows nothing that a mount of the parent hides.
    const PlannedMount& enclosing =
        *FindPlannedMount(plan_, std::filesystem::path(path).parent_path());
    const bool is_in_served_mount = enclosing.source == MountSource::kServed;
    if (!is_in_served_mount) FF_RETURN_IF_ERROR(EnsureDirectoryIsUnmoved(mount, enclosing));
    absl::StatusOr<UniqueFd> mount_point = OpenMountPoint(path);
    if (absl::IsNotFound(mount_point.status()) &&
        (!mount.is_optional() || entry.creates_mount_point)) {
      mount_point = tree_.CreateMountPoint(path, mount.is_directory());
    }
    const bool is_unreachable = absl::IsPermissionDenied(mount_point.status());
    const bool is_unusable =
        !mount_point.ok() || IsDirectory(mount_point->Get()) != mount.is_directory();
    if ((mount.is_optional() && is_unusable) || (is_in_served_mount && is_unreachable))
      return absl::CancelledError();
    FF_RETURN_IF_ERROR(mount_point.status());
    absl::Status status =
        tree_.AttachMount(std::move(source), path, mount_point->Get(), attributes);
    return mount.is_optional() && absl::IsNotFound(status) ? absl::CancelledError() : status;
  }

  absl::Status AttachSocket() {
    std::error_code error;
    const std::string path = std::filesystem::canonical(request_.socket_path, error);
    if (error) return absl::OkStatus();
    FF_ASSIGN_OR_RETURN(const UniqueFd socket, OpenWithoutLinks(host_root_.Get(), path));
    FF_ASSIGN_OR_RETURN(const proto::InodeIdentity identity,
                        GetInodeIdentity(socket.Get(), /*is_local=*/true));
    // The clone uses the configured path, in which the tree may have the host's symbolic links.
    std::string target = std::filesystem::path(request_.socket_path).lexically_normal();
    absl::StatusOr<UniqueFd> mount_point = tree_.CreateMountPoint(target, /*is_directory=*/false);
    if (!mount_point.ok()) mount_point = tree_.CreateMountPoint(path, /*is_directory=*/false);
    FF_RETURN_IF_ERROR(mount_point.status());
    if (CompareInode(mount_point->Get(), identity) == InodeMatch::kSameInode)
      return absl::OkStatus();
    FF_ASSIGN_OR_RETURN(UniqueFd mount, CreateBindMount(socket.Get(), /*is_recursive=*/false));
    return tree_.AttachMount(std::move(mount), path, mount_point->Get(), MOUNT_ATTR_RDONLY);
  }

  const MountRequest& request_;
  ProcessView& view_ = *request_.view;
  ViewPlan& plan_ = view_.plan;
  const UniqueFd host_root_{open("/", O_PATH | O_CLOEXEC)};
  const MountTable host_mounts_;
  MountTree tree_;
  std::map<std::string, UniqueFd> sources_;  // By mount point.
  UniqueFd served_root_;
  std::set<std::string> placeholder_paths_;
};

}  // namespace

absl::StatusOr<UniqueFd> RestoreMounts(const MountRequest& request) {
  // The clone's procfs does not show this thread.
  FF_ASSIGN_OR_RETURN(const UniqueFd thread_directory, OpenProcFile(gettid(), ".", O_PATH));
  if (unshare(CLONE_FS) != 0 || setns(request.mount_namespace.Get(), CLONE_NEWNS) != 0) {
    return MakeErrnoError("entering the clone's mount namespace failed");
  }
  FF_ASSIGN_OR_RETURN(const UniqueFd mountinfo,
                      OpenWithoutLinks(thread_directory.Get(), "mountinfo", O_RDONLY));
  FF_ASSIGN_OR_RETURN(MountTable host_mounts, ReadMountTable(mountinfo.Get()));
  return MountRestorer(request, std::move(host_mounts)).BuildRoot();
}

absl::Status DetachHostMounts(int root_fd) {
  if (fchdir(root_fd) != 0) return MakeErrnoError("fchdir to the clone's root directory failed");
  FF_ASSIGN_OR_RETURN(const uint64_t root_mount_id, ReadMountIdOfPath("."));
  if (syscall(SYS_pivot_root, ".", ".") != 0) {
    if (errno != EINVAL) return MakeErrnoError("pivot_root to the clone's root directory failed");
    // The host runs on its initial rootfs, which cannot be unmounted.
    while (umount2("/proc", MNT_DETACH) == 0 || umount2("/sys", MNT_DETACH) == 0) {
    }
    return absl::OkStatus();
  }
  // The old root and the mounts on top of it now cover the new one. ".." leads to the topmost.
  while (true) {
    FF_ASSIGN_OR_RETURN(const uint64_t top_mount_id, ReadMountIdOfPath(".."));
    if (top_mount_id == root_mount_id) return absl::OkStatus();
    if (umount2(".", MNT_DETACH) != 0) return MakeErrnoError("detaching the host's mounts failed");
  }
}

}  // namespace flockfork
