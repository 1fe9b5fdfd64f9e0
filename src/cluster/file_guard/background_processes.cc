#include "cluster/file_guard/background_processes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <filesystem>
#include <vector>

#include "base/pidfd.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// Returns the processes of a PID namespace and its descendants, in ascending order of their IDs.
std::vector<pid_t> ListNamespaceProcesses(ino_t pid_namespace_inode) {
  std::vector<pid_t> pids;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    const auto pid = static_cast<pid_t>(ParseNumber(entry.path().filename().native()));
    const absl::StatusOr<std::vector<ino_t>> inodes = ListPidNamespaces(pid);
    if (inodes.ok() && std::ranges::count(*inodes, pid_namespace_inode) > 0) pids.push_back(pid);
  }
  return pids;
}

}  // namespace

absl::StatusOr<BackgroundProcesses> BackgroundProcesses::Create(pid_t clone_pid,
                                                                UniqueFd clone_pidfd) {
  BackgroundProcesses processes;
  FF_ASSIGN_OR_RETURN(const std::vector<ino_t> inodes, ListPidNamespaces(clone_pid));
  processes.pid_namespace_inode_ = inodes.front();
  if (const auto link = ReadProcLink(clone_pid, "fd/1"); !absl::IsNotFound(link.status())) {
    FF_RETURN_IF_ERROR(link.status());
    processes.stdout_link_ = *link;
    FF_ASSIGN_OR_RETURN(processes.stdout_, DuplicateRemoteFd(clone_pidfd.Get(), STDOUT_FILENO));
  }
  processes.clone_pidfd_ = std::move(clone_pidfd);
  return processes;
}

absl::Status BackgroundProcesses::CheckTimeout() {
  const TimePoint now = Clock::now();
  if (now < next_check_time_) return absl::OkStatus();
  next_check_time_ = now + kCheckInterval;
  if (!HasProcessExited(clone_pidfd_.Get())) return absl::OkStatus();

  const std::vector<pid_t> pids = ListNamespaceProcesses(pid_namespace_inode_);
  if (!deadline_.has_value() ||
      std::ranges::any_of(pids, std::bind_front(&BackgroundProcesses::HasStdoutOpen, this))) {
    deadline_ = now + kTimeout;
  }
  if (now < deadline_ || pids.empty()) return absl::OkStatus();
  return absl::DeadlineExceededError(absl::StrFormat(
      "the background process %s still runs %d s after the program's end, and what it has yet to "
      "write would be lost; make the program wait for its background processes, or end them",
      ReadProcessName(pids.back()), kTimeout.count()));
}

bool BackgroundProcesses::HasStdoutOpen(pid_t pid) const {
  const std::vector<int> fds = ListProcDirectory(pid, "fd").value_or(std::vector<int>());
  return std::ranges::any_of(fds, [&](int fd) {
    return ReadProcLink(pid, absl::StrCat("fd/", fd)).value_or("") == stdout_link_;
  });
}

std::string ReadProcessName(pid_t tid) {
  return absl::CHexEscape(
      absl::StripTrailingAsciiWhitespace(ReadProcFile(tid, "comm").value_or("the program")));
}

}  // namespace flockfork
