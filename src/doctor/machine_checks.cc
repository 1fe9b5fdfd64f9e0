#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <linux/sched.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <sys/wait.h>

#include <array>
#include <cstring>

#include "base/subprocess.h"
#include "base/text_file.h"
#include "doctor/diagnosis.h"
#include "etcd_member/etcd_version.h"
#include "local/network.h"
#include "memory/clone_userfaultfds.h"

namespace flockfork {
namespace {

constexpr char kMinKernelRelease[] = "6.1";

absl::Status CheckKernelRelease() {
  utsname system_names{};
  uname(&system_names);
  if (strverscmp(system_names.release, kMinKernelRelease) >= 0) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat("the kernel is ", system_names.release));
}

absl::Status CheckCapabilities() {
  constexpr auto kCapabilities = std::to_array<std::pair<int, const char*>>({
      {CAP_KILL, "CAP_KILL"},
      {CAP_NET_ADMIN, "CAP_NET_ADMIN"},
      {CAP_SETGID, "CAP_SETGID"},
      {CAP_SETPCAP, "CAP_SETPCAP"},
      {CAP_SETUID, "CAP_SETUID"},
      {CAP_SYS_ADMIN, "CAP_SYS_ADMIN"},
      {CAP_SYS_NICE, "CAP_SYS_NICE"},
      {CAP_SYS_PTRACE, "CAP_SYS_PTRACE"},
      {CAP_SYS_TIME, "CAP_SYS_TIME"},
  });
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) != 0) return MakeErrnoError("capget failed");
  std::vector<std::string> missing_names;
  for (const auto& [number, name] : kCapabilities) {
    if ((sets[CAP_TO_INDEX(number)].effective & CAP_TO_MASK(number)) == 0) {
      missing_names.emplace_back(name);
    }
  }
  if (missing_names.empty()) return absl::OkStatus();
  return absl::PermissionDeniedError("this process lacks " + absl::StrJoin(missing_names, ", "));
}

absl::Status CheckUserfaultfd() {
  const UniqueFd userfaultfd(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC)));
  if (!userfaultfd.IsValid()) return MakeErrnoError("userfaultfd failed");
  uffdio_api request{.api = UFFD_API, .features = CloneUserfaultfds::kMemoryFeatures};
  if (ioctl(userfaultfd.Get(), UFFDIO_API, &request) == 0) return absl::OkStatus();
  return MakeErrnoError("UFFDIO_API with fork, remap, remove and unmap events failed");
}

absl::Status CheckCloneNamespaces() {
  pid_t requested_pid = 1;
  clone_args arguments{.flags = CLONE_NEWPID | CLONE_NEWTIME | CLONE_NEWNS,
                       .exit_signal = SIGCHLD,
                       .set_tid = reinterpret_cast<uintptr_t>(&requested_pid),
                       .set_tid_size = 1};
  const auto pid = static_cast<pid_t>(syscall(SYS_clone3, &arguments, sizeof arguments));
  if (pid == 0) _exit(EXIT_SUCCESS);
  if (pid < 0) return MakeErrnoError("clone3 with new PID, time and mount namespaces failed");
  TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  return absl::OkStatus();
}

absl::Status CheckReadable(const char* path) {
  const UniqueFd file(open(path, O_RDONLY | O_CLOEXEC));
  return file.IsValid() ? absl::OkStatus() : MakeErrnoError("cannot open %s", path);
}

absl::Status CheckOverlayFileSystem() {
  const UniqueFd context(fsopen("overlay", FSOPEN_CLOEXEC));
  return context.IsValid() ? absl::OkStatus() : MakeErrnoError("fsopen of overlay failed");
}

absl::Status CheckHugePages() {
  FF_ASSIGN_OR_RETURN(const std::string modes,
                      ReadTextFile("/sys/kernel/mm/transparent_hugepage/enabled"));
  if (!absl::StrContains(modes, "[never]")) return absl::OkStatus();
  return absl::FailedPreconditionError("they are off, which lengthens the pause and slows clones");
}

absl::Status CheckPrograms(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (!FindProgram(name).ok()) return absl::NotFoundError(name + " is not installed");
  }
  return absl::OkStatus();
}

absl::Status CheckEmulatedNetwork() {
  const PoolLayout layout(/*directory=*/"", /*host_count=*/1);
  const std::vector<Node> hosts = layout.GetHosts();
  FF_ASSIGN_OR_RETURN(const PoolNetwork network, CreateNetwork(hosts, /*mtu=*/9000));
  return UpdateLink({hosts[0], network.node_namespaces[0], network.switch_namespace}, {},
                    {.link_mbit = 100, .loss_percent = 1, .is_inbound_blocked = true});
}

}  // namespace

std::vector<Diagnosis> DiagnoseMachine() {
  return {
      {"kernel release", CheckKernelRelease(),
       absl::StrCat("Boot Linux ", kMinKernelRelease, " or later.")},
      {"privileges", CheckCapabilities(),
       "Run flockforkd, `flockfork local` and this check as root; a container must be privileged."},
      {"userfaultfd", CheckUserfaultfd(),
       "Run as root on a kernel with CONFIG_USERFAULTFD, without a seccomp filter that denies it."},
      {"io_uring", CheckIoUringSupport(),
       "Run as root on a kernel with CONFIG_IO_URING, and set kernel.io_uring_disabled to 0 or 1."},
      {"namespaces for clones", CheckCloneNamespaces(),
       "Run as root on a kernel with CONFIG_PID_NS and CONFIG_TIME_NS."},
      {"checkpoint support", CheckReadable("/proc/sys/kernel/ns_last_pid"),
       "Use a kernel with CONFIG_CHECKPOINT_RESTORE."},
      {"page map", CheckReadable("/proc/self/pagemap"),
       "Use a kernel with CONFIG_PROC_PAGE_MONITOR."},
      {"flockforkd", CheckPrograms({"flockforkd"}), "Install it beside flockfork or in PATH."},
      {"FUSE", CheckReadable("/dev/fuse"), "Run `modprobe fuse`."},
      {"overlay file system", CheckOverlayFileSystem(), "Run `modprobe overlay` as root."},
      {"transparent huge pages", CheckHugePages(),
       "Run `echo madvise > /sys/kernel/mm/transparent_hugepage/enabled`.", /*is_required=*/false},
  };
}

std::vector<Diagnosis> DiagnoseLocalPoolSupport() {
  return {
      {"etcd", CheckEtcdVersion(), "Run `apt install etcd-server etcd-client`."},
      {"network tools", CheckPrograms({"ip", "bridge", "tc", "nft"}),
       "Run `apt install iproute2 nftables`."},
      {"network of a local pool", CheckEmulatedNetwork(),
       "Run as root on a kernel with veth, bridge, sch_tbf and nftables' netdev and numgen."},
      DiagnoseLocalCloneLimits(),
  };
}

}  // namespace flockfork
