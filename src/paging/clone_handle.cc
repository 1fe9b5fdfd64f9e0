#include "paging/clone_handle.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "base/pidfd.h"
#include "base/procfs.h"
#include "base/status.h"

namespace flockfork {
namespace {

constexpr int kAdviceCollapse = 25;  // MADV_COLLAPSE, which glibc 2.36 does not define.

// `process_path` is relative to /proc/self. Returns no mappings if the process has exited.
absl::StatusOr<std::vector<ProcMapping>> ReadProcessSmaps(const std::string& process_path) {
  const auto tids = ListProcDirectory(getpid(), process_path + "/task");
  if (absl::IsNotFound(tids.status())) return std::vector<ProcMapping>();
  FF_RETURN_IF_ERROR(tids.status());
  // A thread that has exited, even the first, lists no mappings.
  for (const int tid : *tids) {
    auto mappings = ReadMappings(getpid(), absl::StrCat(process_path, "/task/", tid, "/smaps"));
    if (mappings.ok() ? !mappings->empty() : !absl::IsNotFound(mappings.status())) return mappings;
  }
  return std::vector<ProcMapping>();
}

}  // namespace

absl::StatusOr<CloneHandle> CloneHandle::Open(pid_t pid, int kill_pidfd) {
  CloneHandle handle;
  FF_ASSIGN_OR_RETURN(handle.pidfd_, OpenPidfd(pid));
  FF_ASSIGN_OR_RETURN(handle.memory_fd_, OpenProcFile(pid, "mem", O_RDONLY));
  FF_ASSIGN_OR_RETURN(handle.proc_directory_, OpenProcFile(pid, "root/proc", O_PATH));
  FF_ASSIGN_OR_RETURN(const std::string status_text, ReadProcFile(pid, "status"));
  handle.inner_pid_ = ParseInnerTid(status_text);
  handle.kill_pidfd_.Reset(fcntl(kill_pidfd, F_DUPFD_CLOEXEC, 0));
  if (!handle.kill_pidfd_.IsValid()) return MakeErrnoError("dup(kill_pidfd=%d)", kill_pidfd);
  return handle;
}

void CloneHandle::Kill() const { KillProcess(kill_pidfd_.Get()); }

bool CloneHandle::ReadMemory(uint64_t address, std::span<std::byte> destination) const {
  return pread(memory_fd_.Get(), destination.data(), destination.size(),
               static_cast<off_t>(address)) == std::ssize(destination);
}

int CloneHandle::CollapseBlock(uint64_t address) const {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address belongs to the clone.
  const iovec block{reinterpret_cast<void*>(address), kHugePageSize};
  return syscall(SYS_process_madvise, pidfd_.Get(), &block, 1, kAdviceCollapse, 0) < 0 ? errno : 0;
}

absl::StatusOr<CloneHandle::ForkAdvice> CloneHandle::ReadCloneAdvice() const {
  ForkAdvice advice;
  FF_RETURN_IF_ERROR(AppendAdvice(inner_pid_, advice));
  return advice;
}

absl::StatusOr<CloneHandle::ForkAdvice> CloneHandle::ReadDescendantAdvice() const {
  FF_ASSIGN_OR_RETURN(const std::vector<int> pids, ListProcDirectory(getpid(), GetProcPath()));
  ForkAdvice advice;
  for (const int pid : pids) {
    // Entries that are not processes are listed as 0.
    if (pid != 0 && pid != inner_pid_) FF_RETURN_IF_ERROR(AppendAdvice(pid, advice));
  }
  return advice;
}

// Relative to /proc/self.
std::string CloneHandle::GetProcPath() const { return absl::StrCat("fd/", proc_directory_.Get()); }

absl::Status CloneHandle::AppendAdvice(int inner_pid, ForkAdvice& advice) const {
  FF_ASSIGN_OR_RETURN(const std::vector<ProcMapping> mappings,
                      ReadProcessSmaps(absl::StrCat(GetProcPath(), "/", inner_pid)));
  for (const ProcMapping& mapping : mappings) {
    if (!mapping.HasFlag("um")) continue;
    if (mapping.HasFlag("wf")) advice.wiped_ranges.push_back(mapping.range);
    if (mapping.HasFlag("dc")) advice.omitted_ranges.push_back(mapping.range);
  }
  return absl::OkStatus();
}

}  // namespace flockfork
