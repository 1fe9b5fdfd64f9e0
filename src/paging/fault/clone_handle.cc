#include "paging/fault/clone_handle.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <optional>

#include "base/pidfd.h"
#include "base/status.h"
#include "memory/image_mapping.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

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

// `thread_path` is relative to /proc/self.
bool IsWaitingInMremap(const std::string& thread_path) {
  const auto read_file = [&](const char* name) {
    return ReadProcFile(getpid(), absl::StrCat(thread_path, "/", name)).value_or("");
  };
  // The first read waits for a thread that is about to sleep, whose wchan would still be empty.
  return ParseNumber(read_file("syscall")) == SYS_mremap &&
         read_file("wchan").starts_with("userfaultfd_event_wait");
}

// `syscall_text` is the content of a thread's file "syscall".
std::optional<ShrinkingMove> ParseShrinkingMove(absl::string_view syscall_text) {
  if (ParseNumber(syscall_text) != SYS_mremap) return std::nullopt;
  const std::vector<absl::string_view> words = SplitWords(syscall_text);
  const auto get_argument = [&](size_t index) {
    return ParseNumber(absl::StripPrefix(GetWord(words, 1 + index), "0x"), 16);
  };
  const uint64_t old_size_bytes = RoundUp(get_argument(1), kPageSize);
  const uint64_t new_size_bytes = RoundUp(get_argument(2), kPageSize);
  if ((get_argument(3) & MREMAP_FIXED) == 0 || new_size_bytes >= old_size_bytes)
    return std::nullopt;
  return ShrinkingMove{{get_argument(0), old_size_bytes}, {get_argument(4), new_size_bytes}};
}

}  // namespace

absl::StatusOr<CloneHandle> CloneHandle::Open(pid_t pid, int kill_pidfd) {
  CloneHandle handle;
  handle.pid_ = pid;
  FF_ASSIGN_OR_RETURN(handle.pidfd_, OpenPidfd(pid));
  FF_ASSIGN_OR_RETURN(handle.task_directory_, OpenProcFile(pid, "task", O_PATH));
  FF_ASSIGN_OR_RETURN(handle.proc_directory_, OpenProcFile(pid, "root/proc", O_PATH));
  FF_ASSIGN_OR_RETURN(const std::string status_text, ReadProcFile(pid, "status"));
  handle.inner_pid_ = ParseInnerTid(status_text);
  handle.kill_pidfd_.Reset(fcntl(kill_pidfd, F_DUPFD_CLOEXEC, 0));
  if (!handle.kill_pidfd_.IsValid()) return MakeErrnoError("dup(kill_pidfd=%d)", kill_pidfd);
  return handle;
}

void CloneHandle::Kill() const { KillProcess(kill_pidfd_.Get()); }

int CloneHandle::CollapseBlock(uint64_t address) const {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address belongs to the clone.
  const iovec block{reinterpret_cast<void*>(address), kHugePageSize};
  return syscall(SYS_process_madvise, pidfd_.Get(), &block, 1, kAdviceCollapse, 0) < 0 ? errno : 0;
}

bool CloneHandle::MayMapImageBlock(uint64_t address) const {
  const auto mappings = ReadMappings(pid_, "maps");
  // The list is empty once the main thread has exited.
  if (!mappings.ok() || mappings->empty()) return true;
  return std::ranges::any_of(*mappings, [&](const ProcMapping& mapping) {
    return mapping.name == kImageMappingName && mapping.range.address <= address &&
           address + kHugePageSize <= mapping.range.GetEnd();
  });
}

absl::StatusOr<CloneHandle::ForkAdvice> CloneHandle::ReadForkAdvice(Processes processes) const {
  FF_ASSIGN_OR_RETURN(const std::vector<std::string> paths, ListProcessPaths(processes));
  ForkAdvice advice;
  for (const std::string& path : paths) {
    FF_ASSIGN_OR_RETURN(const std::vector<ProcMapping> mappings, ReadProcessSmaps(path));
    for (const ProcMapping& mapping : mappings) {
      if (!mapping.HasFlag("um")) continue;
      if (mapping.HasFlag("wf")) advice.wiped_ranges.push_back(mapping.range);
      if (mapping.HasFlag("dc")) advice.omitted_ranges.push_back(mapping.range);
    }
  }
  return advice;
}

bool CloneHandle::AreSingleThreaded(Processes processes) const {
  const auto paths = ListProcessPaths(processes);
  return paths.ok() && std::ranges::all_of(*paths, [&](const std::string& path) {
           // The directory has two links of its own, and one for each thread.
           struct stat attributes {};
           if (stat(absl::StrCat("/proc/self/", path, "/task").c_str(), &attributes) != 0)
             return errno == ENOENT;
           return attributes.st_nlink <= 3;
         });
}

std::vector<pid_t> CloneHandle::ListThreadsInMremap(Processes processes) const {
  std::vector<pid_t> tids;
  std::vector<std::string> task_paths = {absl::StrCat("fd/", task_directory_.Get())};
  for (size_t index = 0; index < task_paths.size(); ++index) {
    const std::string task_path = task_paths[index];
    for (const pid_t tid : ListProcDirectory(getpid(), task_path).value_or(std::vector<int>())) {
      const std::string thread_path = absl::StrCat(task_path, "/", tid);
      const bool is_requested = (index == 0) == (processes == Processes::kClone);
      if (is_requested && IsWaitingInMremap(thread_path)) tids.push_back(tid);
      if (processes == Processes::kClone) continue;
      const std::string children = ReadProcFile(getpid(), thread_path + "/children").value_or("");
      for (const absl::string_view pid : SplitWords(children)) {
        task_paths.push_back(absl::StrCat("../", pid, "/task"));
      }
    }
  }
  return tids;
}

ShrinkingMoves CloneHandle::ListShrinkingMoves(Processes processes) const {
  const auto paths = ListProcessPaths(processes);
  if (!paths.ok()) return {};
  ShrinkingMoves moves{.is_complete = true};
  for (const std::string& path : *paths) {
    const auto tids = ListProcDirectory(getpid(), path + "/task");
    if (!tids.ok() && !absl::IsNotFound(tids.status())) moves.is_complete = false;
    for (const int tid : tids.value_or(std::vector<int>())) {
      const auto text = ReadProcFile(getpid(), absl::StrCat(path, "/task/", tid, "/syscall"));
      if (text.ok() ? text->starts_with("running") : !absl::IsNotFound(text.status())) {
        moves.is_complete = false;
      }
      if (const auto call = ParseShrinkingMove(text.value_or(""))) moves.calls.push_back(*call);
    }
  }
  return moves;
}

absl::StatusOr<std::vector<std::string>> CloneHandle::ListProcessPaths(Processes processes) const {
  const std::string proc_path = absl::StrCat("fd/", proc_directory_.Get());
  if (processes == Processes::kClone) return std::vector{absl::StrCat(proc_path, "/", inner_pid_)};
  FF_ASSIGN_OR_RETURN(const std::vector<int> pids, ListProcDirectory(getpid(), proc_path));
  std::vector<std::string> paths;
  for (const int pid : pids) {
    // Entries that are not processes are listed as 0.
    if (pid != 0 && pid != inner_pid_) paths.push_back(absl::StrCat(proc_path, "/", pid));
  }
  return paths;
}

}  // namespace flockfork
