#include "paging/clone_handle.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <filesystem>
#include <string>
#include <utility>

#include "base/pidfd.h"
#include "base/status.h"
#include "base/text_file.h"

namespace flockfork {
namespace {

constexpr int kAdviceCollapse = 25;  // MADV_COLLAPSE, which glibc 2.36 does not define.

std::string ReadPidNamespace(pid_t pid) {
  std::error_code error;
  return std::filesystem::read_symlink(absl::StrFormat("/proc/%d/ns/pid", pid), error);
}

// Only mappings that are registered with a userfaultfd can have unfetched pages.
void AppendFlaggedRanges(pid_t pid, std::initializer_list<absl::string_view> flags,
                         std::vector<AddressRange>& ranges) {
  const auto smaps = ReadTextFile(absl::StrFormat("/proc/%d/smaps", pid));
  if (!smaps.ok()) return;
  AddressRange mapping;
  for (const absl::string_view line : absl::StrSplit(*smaps, '\n')) {
    const std::pair<absl::string_view, absl::string_view> bounds =
        absl::StrSplit(line.substr(0, line.find(' ')), '-');
    if (uint64_t start = 0, end = 0;
        absl::SimpleHexAtoi(bounds.first, &start) && absl::SimpleHexAtoi(bounds.second, &end)) {
      mapping = {start, end - start};
    } else if (absl::StartsWith(line, "VmFlags:") && absl::StrContains(line, " um") &&
               std::ranges::any_of(flags,
                                   [line](auto flag) { return absl::StrContains(line, flag); })) {
      ranges.push_back(mapping);
    }
  }
}

}  // namespace

absl::StatusOr<CloneHandle> CloneHandle::Open(pid_t pid, int kill_pidfd) {
  CloneHandle handle;
  handle.pid_ = pid;
  handle.pid_namespace_ = ReadPidNamespace(pid);
  FF_ASSIGN_OR_RETURN(handle.pidfd_, OpenPidfd(pid));
  const std::string memory_path = absl::StrFormat("/proc/%d/mem", pid);
  handle.memory_fd_.Reset(open(memory_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!handle.memory_fd_.IsValid()) return MakeErrnoError("open(%s)", memory_path);
  handle.kill_pidfd_.Reset(fcntl(kill_pidfd, F_DUPFD_CLOEXEC, 0));
  if (!handle.kill_pidfd_.IsValid()) return MakeErrnoError("dup(kill_pidfd=%d)", kill_pidfd);
  FF_ASSIGN_OR_RETURN(handle.keeper_registration_, RegisterWithKeeper(handle.kill_pidfd_.Get()));
  return handle;
}

void CloneHandle::Kill() const { KillProcess(kill_pidfd_.Get()); }

bool CloneHandle::HasNamespaceExited() const { return HasProcessExited(kill_pidfd_.Get()); }

bool CloneHandle::ReadMemory(uint64_t address, std::span<std::byte> destination) const {
  return pread(memory_fd_.Get(), destination.data(), destination.size(),
               static_cast<off_t>(address)) == std::ssize(destination);
}

int CloneHandle::CollapseBlock(uint64_t address) const {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address belongs to the clone.
  const iovec block{reinterpret_cast<void*>(address), kHugePageSize};
  return syscall(SYS_process_madvise, pidfd_.Get(), &block, 1, kAdviceCollapse, 0) < 0 ? errno : 0;
}

std::vector<AddressRange> CloneHandle::ReadUninheritedRanges() const {
  std::vector<AddressRange> ranges;
  AppendFlaggedRanges(pid_, {" wf", " dc"}, ranges);
  // After the exit, pid_ may belong to another process.
  if (HasProcessExited(pidfd_.Get())) return {};
  return ranges;
}

std::vector<AddressRange> CloneHandle::ReadWipedRangesOfDescendants() const {
  std::vector<AddressRange> ranges;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end;
       entry.increment(error)) {
    if (pid_t pid = 0; absl::SimpleAtoi(entry->path().filename().native(), &pid) && pid != pid_ &&
                       ReadPidNamespace(pid) == pid_namespace_) {
      AppendFlaggedRanges(pid, {" wf"}, ranges);
    }
  }
  return ranges;
}

}  // namespace flockfork
