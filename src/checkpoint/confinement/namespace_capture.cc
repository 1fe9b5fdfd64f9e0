#include "checkpoint/confinement/namespace_capture.h"

#include <absl/strings/match.h>
#include <linux/capability.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "base/text_file.h"
#include "checkpoint/confinement/confinement.h"
#include "checkpoint/confinement/device_directory.h"
#include "checkpoint/confinement/mount_plan.h"
#include "checkpoint/files/file_writers.h"
#include "checkpoint/refusal.h"
#include "process/file_credentials.h"
#include "process/file_identity.h"
#include "process/kernel_time.h"
#include "process/limits.h"
#include "process/mounts.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr std::pair<const char*, uint32_t> kEmptyNamespaces[] = {{"ns/net", CLONE_NEWNET},
                                                                 {"ns/ipc", CLONE_NEWIPC},
                                                                 {"ns/uts", CLONE_NEWUTS},
                                                                 {"ns/cgroup", CLONE_NEWCGROUP}};
constexpr int kMaxMountAttemptCount = 8;

// Whether a link in /proc, such as a namespace, leads to the same file for both processes.
bool IsShared(pid_t pid, pid_t other_pid, absl::string_view link_name) {
  std::error_code error;
  return std::filesystem::equivalent(absl::StrCat("/proc/", pid, "/", link_name),
                                     absl::StrCat("/proc/", other_pid, "/", link_name), error);
}

// An ordinary user's parent on a local pool stays in the machine's namespaces. The daemon's parent
// process has them too, and some containers hide those of PID 1.
bool HasOwnNamespace(pid_t tid, absl::string_view link_name) {
  return !IsShared(tid, getpid(), link_name) && !IsShared(tid, 1, link_name) &&
         !IsShared(tid, getppid(), link_name);
}

bool HasCapability(const proto::Credentials& credentials, int capability) {
  return (credentials.permitted_capabilities() >> capability & 1) != 0;
}

// Such a thread has a network, and could enter the daemon's by itself.
bool MayUseHostNetwork(pid_t tid) {
  const std::string routes = ReadProcFile(tid, "net/route").value_or("");
  return IsShared(tid, getpid(), "ns/user") && std::ranges::count(routes, '\n') > 1 &&
         HasCapability(ParseCredentials(ReadProcFile(tid, "status").value_or("")), CAP_SYS_ADMIN);
}

uint32_t GetNamespaceFlags(pid_t tid) {
  uint32_t flags = 0;
  for (const auto& [link_name, flag] : kEmptyNamespaces) {
    if (HasOwnNamespace(tid, link_name) && (flag != CLONE_NEWNET || !MayUseHostNetwork(tid))) {
      flags |= flag;
    }
  }
  return flags;
}

absl::Status DescribeUserNamespace(pid_t tid, proto::UserNamespace& description) {
  FF_ASSIGN_OR_RETURN(*description.mutable_uid_map(), ReadProcFile(tid, "uid_map"));
  FF_ASSIGN_OR_RETURN(*description.mutable_gid_map(), ReadProcFile(tid, "gid_map"));
  FF_ASSIGN_OR_RETURN(*description.mutable_setgroups(), ReadProcFile(tid, "setgroups"));
  return absl::OkStatus();
}

// A clone sets its IDs before it enters the namespace, in which they may have no mapping, and so
// before it has threads.
absl::Status CheckIdsAreUniform(const proto::Descriptor& descriptor) {
  const proto::Credentials& expected = descriptor.threads(0).credentials();
  for (const proto::Thread& thread : descriptor.threads()) {
    const proto::Credentials& actual = thread.credentials();
    if (!std::ranges::equal(actual.user_ids(), expected.user_ids()) ||
        !std::ranges::equal(actual.group_ids(), expected.group_ids()) ||
        !std::ranges::equal(actual.supplementary_groups(), expected.supplementary_groups())) {
      return MakeRefusal(
          "thread %d is in a user namespace and has other user or group IDs than the calling "
          "thread; give all threads the same IDs",
          thread.tid());
    }
  }
  return absl::OkStatus();
}

// With CAP_SYS_PTRACE, a clone could take over its init process, which is not confined.
void RemovePtraceCapability(proto::Credentials& credentials) {
  if (HasCapability(credentials, CAP_SYS_ADMIN) || !HasCapability(credentials, CAP_SYS_PTRACE)) {
    return;
  }
  constexpr uint64_t kMask = ~(uint64_t{1} << CAP_SYS_PTRACE);
  credentials.set_inheritable_capabilities(credentials.inheritable_capabilities() & kMask);
  credentials.set_permitted_capabilities(credentials.permitted_capabilities() & kMask);
  credentials.set_effective_capabilities(credentials.effective_capabilities() & kMask);
  credentials.set_bounding_capabilities(credentials.bounding_capabilities() & kMask);
  credentials.set_ambient_capabilities(credentials.ambient_capabilities() & kMask);
}

// Returns 0 on failure. With an empty mask, statx(2) succeeds on another user's FUSE mount too.
uint64_t GetMountId(int directory_fd, const char* path = "") {
  struct statx status {};
  statx(directory_fd, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, /*mask=*/0, &status);
  return status.stx_mnt_id;
}

bool IsMountRoot(int fd) {
  struct statx status {};
  statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, /*mask=*/0, &status);
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

// A network file system can deny root what it permits the guest.
absl::StatusOr<UniqueFd> OpenAsDaemonOrGuest(int root_fd, const std::string& path,
                                             const proto::Credentials& credentials) {
  absl::StatusOr<UniqueFd> file = OpenWithoutLinks(root_fd, path, O_PATH | O_NOFOLLOW);
  if (!absl::IsPermissionDenied(file.status())) return file;
  const ScopedFileCredentials guest_credentials(credentials);
  return OpenWithoutLinks(root_fd, path, O_PATH | O_NOFOLLOW);
}

absl::StatusOr<proto::InodeIdentity> DescribeInode(int fd) {
  return GetInodeIdentity(fd, /*is_local=*/GetFileSystemKind(fd) != FileSystemKind::kOther);
}

bool IsAccessDenied(int root_fd, const std::string& path, const proto::Credentials& credentials) {
  const ScopedFileCredentials guest_credentials(credentials);
  return !OpenWithoutLinks(root_fd, path, O_PATH | O_NOFOLLOW).ok();
}

// Renaming a directory moves the mounts below it, so the mount point of a clone that starts later
// would not cover the same files. A process outside can rename what is read-only for the guest.
bool CanRenameDirectory(const MountTable& guest, const MountTable& daemon,
                        const std::string& directory) {
  const MountEntry& enclosing = guest.FindMount(directory);
  return directory != enclosing.mount_point && daemon.FindPath(enclosing).has_value();
}

struct MountInspector {
  // Whether the root directory is a FUSE mount that only its user namespace can search.
  bool IsRootUnsearchable() const {
    return HidesAttributes(root_fd) && !OpenAsDaemonOrGuest(root_fd, ".", credentials).ok();
  }

  // Makes the guest open the first mount below the root on the way to `mount_point`. Returns it
  // with the rest of the path, once the kernel has confirmed it.
  absl::StatusOr<std::pair<UniqueFd, std::string>> OpenOuterMount(
      const std::string& mount_point) const {
    std::filesystem::path path;
    for (const std::filesystem::path& name : std::filesystem::path(mount_point)) {
      path /= name;
      if (path != "/" && guest.GetMounts().contains(path.native())) break;
    }
    FF_ASSIGN_OR_RETURN(UniqueFd file, open_in_guest(path));
    if (GetMountId(file.Get()) != guest.GetMounts().at(path).id || !IsMountRoot(file.Get())) {
      return absl::AbortedError("it has moved during the fork");
    }
    return std::pair{std::move(file), mount_point.substr(path.native().size())};
  }

  // Adds what only the files show. Fails if the mount has moved since `guest` was read.
  absl::Status InspectMount(proto::Mount& mount) {
    if (!IsRootUnsearchable()) return InspectMountBelow(root_fd, mount.mount_point(), mount);
    if (mount.mount_point() == "/") {
      mount.set_is_directory(true);
      mount.clear_host_path();
      return absl::OkStatus();
    }
    FF_ASSIGN_OR_RETURN(const auto outer_mount, OpenOuterMount(mount.mount_point()));
    const auto& [file, path] = outer_mount;
    return path.empty() ? InspectSource(file, mount) : InspectMountBelow(file.Get(), path, mount);
  }

  absl::StatusOr<UniqueFd> OpenMountPoint(const std::string& mount_point) const {
    if (!IsRootUnsearchable()) return OpenAsDaemonOrGuest(root_fd, mount_point, credentials);
    FF_ASSIGN_OR_RETURN(const auto outer_mount, OpenOuterMount(mount_point));
    return OpenAsDaemonOrGuest(outer_mount.first.Get(), outer_mount.second, credentials);
  }

  // `path` leads from the directory `base_fd` to the mount point.
  absl::Status InspectMountBelow(int base_fd, const std::filesystem::path& path,
                                 proto::Mount& mount) {
    const std::filesystem::path mount_point = mount.mount_point();
    FF_ASSIGN_OR_RETURN(const UniqueFd directory,
                        OpenAsDaemonOrGuest(base_fd, path.parent_path(), credentials));
    FF_ASSIGN_OR_RETURN(const UniqueFd source,
                        OpenAsDaemonOrGuest(directory.Get(), path.filename(), credentials));
    if (GetMountId(source.Get()) != guest.GetMounts().at(mount_point).id) {
      return absl::AbortedError("it has moved during the fork");
    }
    if (CanRenameDirectory(guest, daemon, mount_point.parent_path())) {
      FF_ASSIGN_OR_RETURN(*mount.mutable_directory_identity(), DescribeInode(directory.Get()));
    }
    // The clone may lack the directory that denies the access.
    if (IsAccessDenied(base_fd, path, credentials)) {
      mount.clear_host_path();
      mount.clear_file_system_type();
    }
    return InspectSource(source, mount);
  }

  absl::Status InspectSource(const UniqueFd& source, proto::Mount& mount) {
    const UniqueFd self(open(absl::StrCat("/proc/self/fd/", source.Get()).c_str(),
                             O_PATH | O_DIRECTORY | O_CLOEXEC));
    mount.set_is_directory(self.IsValid());
    if (mount.file_system_type() == "tmpfs") {
      FF_RETURN_IF_ERROR(CopyDeviceDirectory(source.Get(), credentials, mount));
    } else if (!mount.is_directory()) {
      mount.clear_file_system_type();  // A terminal of a private devpts.
    }
    if (mount.host_path().empty() || IsWithin(mount.host_path(), "/proc")) return absl::OkStatus();
    if (const auto identity = DescribeInode(source.Get()); identity.ok()) {
      *mount.mutable_source_identity() = *identity;
    } else {
      mount.clear_host_path();
    }
    return absl::OkStatus();
  }

  // An optional mount that lifts a restriction of the enclosing one must not do that for another
  // file that takes its path later.
  void InspectOptionalMount(proto::Mount& mount) const {
    const std::filesystem::path path = mount.mount_point();
    // Nobody can rename a mount point of the host.
    if (daemon.FindMount(mount.host_path()).mount_point == mount.host_path()) return;
    if ((guest.FindMount(path.parent_path().native()).attributes & ~mount.attributes()) == 0)
      return;
    const absl::StatusOr<UniqueFd> source = OpenMountPoint(path);
    if (!source.ok()) return;
    if (const auto identity = DescribeInode(source->Get()); identity.ok()) {
      *mount.mutable_source_identity() = *identity;
    }
  }

  const MountTable& guest;
  const MountTable& daemon;
  int root_fd;
  const proto::Credentials& credentials;
  const GuestPathOpener& open_in_guest;
};

}  // namespace

absl::Status NamespaceCapture::ListNamespaces(pid_t pid, pid_t caller_tid,
                                              proto::Confinement& confinement) {
  // Namespaces belong to a thread, so those of the caller can differ from the main thread's.
  confinement.set_namespace_flags(GetNamespaceFlags(caller_tid) |
                                  (pid == caller_tid ? 0 : GetNamespaceFlags(pid)));
  if ((confinement.namespace_flags() & CLONE_NEWNET) != 0) {
    confinement.set_has_loopback(
        absl::StrContains(ReadProcFile(caller_tid, "net/fib_trie").value_or(""), " 127.0.0.1\n"));
  }
  if (!IsShared(caller_tid, getpid(), "ns/user")) {
    FF_RETURN_IF_ERROR(DescribeUserNamespace(caller_tid, *confinement.mutable_user_namespace()));
    FF_ASSIGN_OR_RETURN(roots_->user_namespace, OpenProcFile(caller_tid, "ns/user", O_RDONLY));
  }
  return OpenMounts(caller_tid);
}

absl::Status NamespaceCapture::OpenMounts(pid_t tid) {
  FF_ASSIGN_OR_RETURN(const std::string root_path, ReadProcLink(tid, "root"));
  if (root_path != "/") {
    return MakeRefusal(
        "the process has changed its root directory to %s with chroot; use a container runtime "
        "that calls pivot_root, such as bubblewrap or Apptainer",
        root_path);
  }
  roots_->fork_time_ns = ToNanoseconds(ReadClock(CLOCK_REALTIME_COARSE));
  FF_ASSIGN_OR_RETURN(roots_->directories["/"], OpenProcFile(tid, "root", O_PATH));
  FF_ASSIGN_OR_RETURN(roots_->mount_namespace, OpenProcFile(tid, "ns/mnt", O_RDONLY));
  FF_ASSIGN_OR_RETURN(mount_table_, OpenProcFile(tid, "mountinfo", O_RDONLY));
  return absl::OkStatus();
}

absl::Status NamespaceCapture::DescribeMounts(const GuestPathOpener& open_in_guest,
                                              proto::Descriptor& descriptor) const {
  FF_ASSIGN_OR_RETURN(const MountTable guest, ReadMountTable(mount_table_.Get()));
  FF_ASSIGN_OR_RETURN(const std::string daemon_text, ReadProcFile(getpid(), "mountinfo"));
  const MountTable daemon(daemon_text);
  if (guest.GetMounts().empty() || daemon.GetMounts().empty()) {
    return MakeRefusal("the root directory of the process or of flockforkd is not a mount point");
  }
  const MountTable machine(ReadProcFile(1, "mountinfo").value_or(daemon_text));
  const int root_fd = roots_->directories.at("/").Get();
  UniqueFd watched_table(fcntl(mount_table_.Get(), F_DUPFD_CLOEXEC, 0));
  if (!watched_table.IsValid()) return MakeErrnoError("cannot keep the process's mountinfo open");
  roots_->mount_watch = std::make_shared<MountWatch>(std::move(watched_table), root_fd, guest);
  roots_->superblock_ids = roots_->mount_watch->ListSuperblocks();
  roots_->rename_watch.AddFileSystems(root_fd, guest);
  // A mount belongs to one namespace.
  if (GetMountId(root_fd) == GetMountId(AT_FDCWD, "/") || !guest.HasRestriction(daemon, machine)) {
    const std::vector<proto::Mount> mounts = PlanMounts(daemon, daemon);
    descriptor.mutable_mounts()->Assign(mounts.begin(), mounts.end());
    return absl::OkStatus();
  }
  if (guest.GetMounts().size() > kMaxMountCount) {
    return MakeRefusal("the process has %d mounts, and the limit is %d; bind fewer directories",
                       guest.GetMounts().size(), kMaxMountCount);
  }
  std::vector<proto::Mount> mounts = PlanMounts(guest, daemon);
  const proto::Credentials credentials = GetHostCredentials(descriptor);
  MountInspector inspector{guest, daemon, root_fd, credentials, open_in_guest};
  for (proto::Mount& mount : mounts) {
    if (mount.is_optional()) {
      inspector.InspectOptionalMount(mount);
      continue;
    }
    FF_RETURN_IF_ERROR(AddContext(inspector.InspectMount(mount),
                                  "inspecting the process's mount at " + mount.mount_point()));
  }
  descriptor.mutable_mounts()->Assign(mounts.begin(), mounts.end());
  descriptor.mutable_confinement()->set_has_own_mounts(true);
  return absl::OkStatus();
}

void NamespaceCapture::OpenWorkingDirectories(const proto::Descriptor& descriptor) const {
  const proto::Credentials credentials = GetHostCredentials(descriptor);
  std::filesystem::path path = "/";
  for (const auto& name : std::filesystem::path(descriptor.working_directory()).relative_path()) {
    auto directory =
        OpenAsDaemonOrGuest(roots_->directories.at(path).Get(), name / ".", credentials);
    if (!directory.ok()) return;
    roots_->directories[path /= name] = *std::move(directory);
  }
}

absl::Status NamespaceCapture::CompleteDescription(const GuestPathOpener& open_in_guest,
                                                   proto::Descriptor& descriptor) {
  for (int attempt = 1;; ++attempt) {
    const absl::Status status = DescribeMounts(open_in_guest, descriptor);
    if (status.ok()) break;
    const bool has_table_changed = absl::IsAborted(status) || absl::IsNotFound(status);
    if (!has_table_changed || attempt == kMaxMountAttemptCount) return status;
  }
  OpenWorkingDirectories(descriptor);
  const proto::Confinement& confinement = descriptor.confinement();
  if (confinement.has_user_namespace()) return CheckIdsAreUniform(descriptor);
  if (confinement.ByteSizeLong() == 0) return absl::OkStatus();
  for (proto::Thread& thread : *descriptor.mutable_threads()) {
    RemovePtraceCapability(*thread.mutable_credentials());
  }
  return absl::OkStatus();
}

}  // namespace flockfork
