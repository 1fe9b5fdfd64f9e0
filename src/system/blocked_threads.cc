#include "system/blocked_threads.h"

#include <absl/strings/match.h>
#include <sys/syscall.h>

#include <algorithm>
#include <utility>

#include "system/procfs.h"

namespace flockfork {
namespace {

// A wait for a file lock lasts as long as its holder needs it.
bool IsInLockCall(pid_t tid) {
  const std::string call = ReadProcFile(tid, "syscall").value_or("");
  const uint64_t number = ParseNumber(GetWord(SplitWords(call), 0));
  return number == SYS_flock || number == SYS_fcntl;
}

// FUSE waits interruptibly, and the other file systems in state D.
bool IsBlockedInFileSystem(pid_t tid, absl::string_view status_text) {
  if (absl::StartsWith(FindField(status_text, "State"), "D")) return true;
  const std::string function_name = ReadProcFile(tid, "wchan").value_or("");
  // A FUSE server waits for its requests in fuse_dev_do_read.
  return absl::StartsWith(function_name, "request_wait_answer") ||
         (absl::StrContains(function_name, "fuse_") && !absl::StrContains(function_name, "_dev_"));
}

}  // namespace

int BlockedThreadSampler::SampleProcesses(std::span<const pid_t> pids) {
  auto earlier_counts = std::exchange(sample_counts_, {});
  int max_count = 0;
  for (const pid_t pid : pids) {
    for (const pid_t tid : ListProcDirectory(pid, "task").value_or(std::vector<int>())) {
      const std::string status_text = ReadProcFile(tid, "status").value_or("");
      if (!IsBlockedInFileSystem(tid, status_text) || IsInLockCall(tid)) continue;
      const std::tuple call(pid, tid,
                            ParseNumber(FindField(status_text, "voluntary_ctxt_switches")));
      sample_counts_[call] = earlier_counts[call] + 1;
      max_count = std::max(max_count, sample_counts_[call]);
    }
  }
  return max_count;
}

std::vector<pid_t> BlockedThreadSampler::ListBlockedProcesses(int min_count) const {
  std::vector<pid_t> pids;
  for (const auto& [call, count] : sample_counts_) {
    if (count >= min_count) pids.push_back(std::get<0>(call));
  }
  return pids;
}

}  // namespace flockfork
