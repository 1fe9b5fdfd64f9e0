#include "restore/confinement/confinement_restore.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <thread>

#include "base/text_file.h"
#include "process/file_credentials.h"
#include "process/mounts.h"
#include "restore/confinement/mount_restore.h"
#include "restore/credential_restore.h"

namespace flockfork {
namespace {

// A file server can block `function` beyond the restore's deadline.
template <typename Function>
absl::Status StartOnWorker(uid_t uid, Function function, ConfinementRestorer::PendingFd& pending) {
  FF_ASSIGN_OR_RETURN(pending.worker, BlockingWorker::Start(uid));
  pending.worker->PostCall(
      [call = std::make_shared<Function>(std::move(function)), fd = pending.fd] {
        FF_ASSIGN_OR_RETURN(*fd, (*call)());
        return absl::OkStatus();
      });
  return absl::OkStatus();
}

// Moves the calling thread into the new namespace, which has only a loopback interface.
absl::StatusOr<UniqueFd> CreateNetworkNamespace(bool has_loopback) {
  if (unshare(CLONE_NEWNET) != 0) return MakeErrnoError("creating a network namespace failed");
  const UniqueFd socket_fd(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const ifreq loopback{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
  if (has_loopback && ioctl(socket_fd.Get(), SIOCSIFFLAGS, &loopback) != 0) {
    return MakeErrnoError("enabling the clone's loopback interface failed");
  }
  return OpenProcFile(gettid(), "ns/net", O_RDONLY);
}

// PID 1 of the clone's PID namespace is in the new user namespace; see clone_init.cc.
absl::StatusOr<UniqueFd> MapIds(pid_t pid, const proto::UserNamespace& description) {
  const std::pair<const char*, const std::string&> files[] = {
      {"setgroups", description.setgroups()},
      {"uid_map", description.uid_map()},
      {"gid_map", description.gid_map()}};
  for (const auto& [name, text] : files) {
    // The kernel pads the numbers, and accepts only one page.
    std::string compact_text;
    for (size_t count = 0; const absl::string_view word : SplitWords(text)) {
      absl::StrAppend(&compact_text, word, ++count % 3 == 0 ? "\n" : " ");
    }
    FF_RETURN_IF_ERROR(
        WriteTextFile(absl::StrCat("/proc/", pid, "/root/proc/1/", name), compact_text));
  }
  return OpenProcFile(pid, "root/proc/1/ns/user", O_RDONLY);
}

// SECCOMP_FILTER_FLAG_TSYNC requires that threads share their filters, and not only have equal
// ones.
int CountSharedFilters(const proto::Descriptor& descriptor) {
  const auto& indexes = descriptor.threads(0).seccomp_filter_indexes();
  auto end = indexes.end();
  for (const proto::Thread& thread : descriptor.threads()) {
    end = std::min(end, std::ranges::mismatch(indexes, thread.seccomp_filter_indexes()).in1);
  }
  return static_cast<int>(end - indexes.begin());
}

uint64_t PushFilter(const std::string& instructions, Restorer& restorer) {
  return restorer.PushValue(
      sock_fprog{static_cast<uint16_t>(instructions.size() / sizeof(sock_filter)),
                 reinterpret_cast<sock_filter*>(restorer.PushBytes(instructions))});
}

}  // namespace

absl::Status ConfinementRestorer::PrepareNamespaces(pid_t pid,
                                                    const std::shared_ptr<ProcessView>& view,
                                                    const std::string& socket_path) {
  const proto::Confinement& confinement = descriptor_.confinement();
  if ((confinement.namespace_flags() & CLONE_NEWNET) != 0) {
    FF_RETURN_IF_ERROR(StartOnWorker(
        descriptor_.uid(), std::bind_front(CreateNetworkNamespace, confinement.has_loopback()),
        network_namespace_));
  }
  if (!view->plan.empty()) {
    MountRequest request{view, GetHostCredentials(descriptor_), socket_path};
    FF_ASSIGN_OR_RETURN(request.mount_namespace, OpenProcFile(pid, "ns/mnt", O_RDONLY));
    for (const proto::Mount& mount : descriptor_.mounts()) {
      if (mount.file_system_type() != "proc" || mount.options().empty()) continue;
      restorer_.GetProgram().AddCall("fsopen", SYS_fsopen, restorer_.PushString("proc"), 0);
      const int number = fd_table_.AllocateNumber();
      FF_RETURN_IF_ERROR(restorer_.Run().status());
      FF_ASSIGN_OR_RETURN(request.procfs_contexts[mount.mount_point()], fd_table_.TakeFile(number));
    }
    FF_RETURN_IF_ERROR(StartOnWorker(
        descriptor_.uid(), [request = std::move(request)] { return RestoreMounts(request); },
        root_));
  }
  if (confinement.has_user_namespace()) {
    FF_ASSIGN_OR_RETURN(user_namespace_, MapIds(pid, confinement.user_namespace()));
  }
  return absl::OkStatus();
}

absl::Status ConfinementRestorer::EnterConfinement(TimePoint deadline) {
  const auto wait_for_fd = [&](PendingFd& pending) -> absl::StatusOr<UniqueFd> {
    absl::Status status = pending.worker->WaitForCalls(deadline);
    if (status.ok()) return std::move(*pending.fd);
    if (!absl::IsDeadlineExceeded(status)) return status;
    return absl::DeadlineExceededError("the clone's namespaces were not ready by the deadline");
  };
  SyscallProgram& program = restorer_.GetProgram();
  if (const uint32_t flags = descriptor_.confinement().namespace_flags() & ~CLONE_NEWNET) {
    program.AddCall("unshare", SYS_unshare, flags);
  }
  if (network_namespace_.worker != nullptr) {
    FF_ASSIGN_OR_RETURN(const UniqueFd network_namespace, wait_for_fd(network_namespace_));
    FF_RETURN_IF_ERROR(fd_table_.AddCallOnFile("setns", SYS_setns, network_namespace.Get()));
  }
  if (root_.worker != nullptr) {
    if (descriptor_.confinement().has_own_mounts()) {
      root_.worker->PostCall([root = root_.fd] { return DetachHostMounts(root->Get()); });
    }
    // The directory is mounted on top of the namespace's root, so ".." cannot leave it.
    FF_ASSIGN_OR_RETURN(const UniqueFd root, wait_for_fd(root_));
    FF_RETURN_IF_ERROR(fd_table_.AddCallOnFile("fchdir", SYS_fchdir, root.Get()));
    program.AddCall("chroot", SYS_chroot, restorer_.PushString("."));
  }
  if (user_namespace_.IsValid()) {
    SetIds(descriptor_.threads(0).credentials(), restorer_, program);
    FF_RETURN_IF_ERROR(fd_table_.AddCallOnFile("setns", SYS_setns, user_namespace_.Get()));
    restorer_.SetHasUserNamespace();
  }
  return InstallSharedFilters();
}

absl::Status ConfinementRestorer::InstallSharedFilters() {
  const auto& filters = descriptor_.confinement().seccomp_filters();
  if (filters.empty()) return absl::OkStatus();
  FF_RETURN_IF_ERROR(AddContext(restorer_.GetThreads().front().SuspendSeccomp(),
                                "a flockforkd with a seccomp filter cannot restore other filters"));
  for (int index = 0, count = CountSharedFilters(descriptor_); index < count; ++index) {
    const auto filter_index =
        static_cast<int>(descriptor_.threads(0).seccomp_filter_indexes(index));
    restorer_.GetProgram().AddCall("seccomp", SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0,
                                   PushFilter(filters[filter_index], restorer_));
  }
  return absl::OkStatus();
}

void AddThreadFilters(const proto::Descriptor& descriptor, Restorer& restorer,
                      std::vector<SyscallProgram>& programs) {
  const int shared_count = CountSharedFilters(descriptor);
  std::map<int, uint64_t> addresses_by_index;
  for (int thread_index = 0; const proto::Thread& thread : descriptor.threads()) {
    SyscallProgram& program = programs[thread_index++];
    for (int index = shared_count; index < thread.seccomp_filter_indexes_size(); ++index) {
      const auto filter_index = static_cast<int>(thread.seccomp_filter_indexes(index));
      uint64_t& address = addresses_by_index[filter_index];
      if (address == 0) {
        address = PushFilter(descriptor.confinement().seccomp_filters(filter_index), restorer);
      }
      program.AddCall("seccomp", SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, address);
    }
  }
}

}  // namespace flockfork
