#include "local/node_processes.h"

#include <absl/strings/numbers.h>
#include <sys/stat.h>

#include <csignal>
#include <filesystem>
#include <optional>
#include <thread>

#include "base/text_file.h"
#include "base/time.h"

namespace flockfork {
namespace {

// Unmapping tens of gigabytes takes this order of time on a loaded machine.
constexpr Duration kExitTimeout = 60s;
constexpr Duration kExitPollInterval = 5ms;

std::optional<ino_t> GetNamespaceInode(const std::filesystem::path& task_directory) {
  struct stat attributes {};
  if (stat((task_directory / "ns/net").c_str(), &attributes) != 0) return std::nullopt;
  return attributes.st_ino;
}

bool IsInNamespaces(const std::filesystem::path& process_directory,
                    const NamespaceInodes& namespaces) {
  std::optional<ino_t> inode = GetNamespaceInode(process_directory);
  if (inode.has_value()) return namespaces.contains(*inode);
  // A main thread that has exited has no namespaces, but other threads may still run.
  std::error_code error;
  for (std::filesystem::directory_iterator task(process_directory / "task", error), end;
       task != end && !inode.has_value(); task.increment(error)) {
    inode = GetNamespaceInode(*task);
  }
  return inode.has_value() && namespaces.contains(*inode);
}

// Sends `signal_number` to each process, this one excepted, and returns their PIDs.
std::set<pid_t> SignalProcesses(const NamespaceInodes& namespaces, int signal_number) {
  std::set<pid_t> pids;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid = 0;
    if (absl::SimpleAtoi(entry.path().filename().string(), &pid) && pid != getpid() &&
        IsInNamespaces(entry, namespaces) && kill(pid, signal_number) == 0) {
      pids.insert(pid);
    }
  }
  return pids;
}

// Repeats the scan until it finds no process that was created during the previous one.
std::set<pid_t> StopProcesses(const NamespaceInodes& namespaces) {
  std::set<pid_t> pids;
  size_t previous_count = 0;
  do {
    previous_count = pids.size();
    pids.merge(SignalProcesses(namespaces, SIGSTOP));
  } while (pids.size() > previous_count);
  return pids;
}

}  // namespace

void PauseProcesses(const NamespaceInodes& namespaces) { StopProcesses(namespaces); }

void ResumeProcesses(const NamespaceInodes& namespaces) { SignalProcesses(namespaces, SIGCONT); }

absl::Status KillProcesses(const NamespaceInodes& namespaces) {
  StopProcesses(namespaces);  // So that none can react to the death of another.
  const TimePoint deadline = Clock::now() + kExitTimeout;
  while (true) {
    const std::set<pid_t> pids = SignalProcesses(namespaces, SIGKILL);
    if (pids.empty()) return absl::OkStatus();
    if (Clock::now() > deadline) {
      return absl::DeadlineExceededError(
          absl::StrFormat("process %d has not exited 60 s after SIGKILL", *pids.begin()));
    }
    std::this_thread::sleep_for(kExitPollInterval);
  }
}

}  // namespace flockfork
