#include "cluster/container_id.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "cluster/guest_process.h"
#include "cluster/host/fork_table.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

using LinkTarget = std::array<uint64_t, 3>;  // The device numbers and the inode number.

// Sends no request to a FUSE server or a file server.
absl::StatusOr<LinkTarget> ReadLinkTarget(pid_t pid, const char* link_name) {
  const std::string path = GetProcPath(pid, link_name);
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) {
    return MakeErrnoError("statx(%s) failed", path);
  }
  return LinkTarget{status.stx_dev_major, status.stx_dev_minor, status.stx_ino};
}

// The daemon of a local pool has other namespaces than its machine. Its parent process has the
// machine's too, and some containers hide those of PID 1.
bool SharesLinkWithHost(pid_t pid, const char* link_name) {
  const absl::StatusOr<LinkTarget> target = ReadLinkTarget(pid, link_name);
  return target.ok() &&
         std::ranges::any_of(std::array{getpid(), 1, getppid()}, [&](pid_t host_pid) {
           return ReadLinkTarget(host_pid, link_name) == target;
         });
}

bool IsInContainer(pid_t pid) {
  if (pid == 1) return false;
  if (!SharesLinkWithHost(pid, "ns/user") || !SharesLinkWithHost(pid, "ns/pid")) return true;
  if (SharesLinkWithHost(pid, "root")) return false;
  // A main thread that has exited has no root directory.
  const std::vector<int> thread_ids = ListProcDirectory(pid, "task").value_or(std::vector<int>());
  return std::ranges::none_of(thread_ids,
                              [](pid_t tid) { return SharesLinkWithHost(tid, "root"); });
}

// A clone has a PID namespace and mounts of its own, whether or not its parent is in a container.
bool IsInContainerWithinClone(const GuestProcess& process) {
  constexpr size_t kCloneNamespaceCount = 2;  // Its own and the daemon's.
  return !SharesLinkWithHost(process.pid, "ns/user") ||
         process.ListNamespaces().size() > kCloneNamespaceCount;
}

absl::StatusOr<pid_t> ReadParentPid(pid_t pid) {
  FF_ASSIGN_OR_RETURN(const std::string status, ReadProcFile(pid, "status"));
  return static_cast<pid_t>(ParseNumber(FindField(status, "PPid")));
}

absl::StatusOr<GuestProcess> OpenParentProcess(const GuestProcess& child) {
  FF_ASSIGN_OR_RETURN(const pid_t parent_pid, ReadParentPid(child.pid));
  FF_ASSIGN_OR_RETURN(GuestProcess parent, GuestProcess::OpenByPid({.pid = parent_pid}));
  // Excludes that either PID has been reused.
  if (ReadParentPid(child.pid).value_or(0) != parent_pid) {
    return absl::NotFoundError("the parent process has exited");
  }
  FF_RETURN_IF_ERROR(child.CheckIsRunning());
  return parent;
}

}  // namespace

absl::StatusOr<std::string> ReadContainerId(const ForkTable& table, const GuestProcess& process) {
  const std::shared_ptr<CloneAttempt> attempt = table.FindOwningAttempt(process);
  std::string container_id;
  if (attempt != nullptr) {
    FF_ASSIGN_OR_RETURN(const SharedForkState state,
                        attempt->GetMember()->GetView().WaitForState(
                            &ForkState::IsCommitted, {.deadline = GetStoreDeadline()}));
    container_id = state->record.container_id();
  }
  const auto is_in_container = [&](const GuestProcess& candidate) {
    return attempt != nullptr ? IsInContainerWithinClone(candidate) : IsInContainer(candidate.pid);
  };
  if (container_id.empty() && is_in_container(process)) {
    GuestProcess ancestor = process;
    for (auto parent = OpenParentProcess(ancestor); parent.ok() && is_in_container(*parent);
         parent = OpenParentProcess(ancestor)) {
      ancestor = *parent;
    }
    FF_ASSIGN_OR_RETURN(const std::string start_id, ancestor.ReadStartId());
    container_id = absl::StrCat(start_id, "/", ancestor.pid);
  }
  FF_RETURN_IF_ERROR(process.CheckIsRunning());
  return container_id;
}

absl::StatusOr<std::string> ReadPeerContainerId(const ForkTable& table, int socket_fd,
                                                const PeerIdentity& peer) {
  if (peer.pid == 0) return "";
  FF_ASSIGN_OR_RETURN(const GuestProcess process, GuestProcess::OpenPeer(socket_fd, peer));
  return ReadContainerId(table, process);
}

}  // namespace flockfork
