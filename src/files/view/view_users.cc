#include "files/view/view_users.h"

#include <sys/syscall.h>

#include <csignal>
#include <thread>

#include "base/time.h"
#include "system/procfs.h"

namespace flockfork {

bool IsThreadKilled(pid_t tid) {
  const absl::StatusOr<std::string> text = ReadProcFile(tid, "status");
  if (!text.ok()) return absl::IsNotFound(text.status());
  const uint64_t pending_signals = ParseNumber(FindField(*text, "SigPnd"), /*base=*/16) |
                                   ParseNumber(FindField(*text, "ShdPnd"), /*base=*/16);
  return (pending_signals >> (SIGKILL - 1) & 1) != 0;
}

// The kernel shows the call only once the thread sleeps.
bool IsThreadListingDirectory(pid_t tid) {
  constexpr Duration kSleepTimeout = 30s;
  const TimePoint deadline = Clock::now() + kSleepTimeout;
  std::string text;
  while ((text = ReadProcFile(tid, "syscall").value_or("")).starts_with("running") &&
         Clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
  const uint64_t number = ParseNumber(text);
  return number == SYS_getdents64 || number == SYS_getdents;
}

std::shared_ptr<void> ViewUsers::AddUser(ino_t pid_namespace, FailureHandler on_failure) {
  const absl::MutexLock lock(&mutex_);
  handlers_[pid_namespace] = std::move(on_failure);
  return {nullptr, [this, pid_namespace](void*) {
            const absl::MutexLock removal_lock(&mutex_);
            handlers_.erase(pid_namespace);
          }};
}

void ViewUsers::FailUser(pid_t tid, const absl::Status& error) {
  const absl::StatusOr<std::vector<ino_t>> namespaces = ListPidNamespaces(tid);
  if (!namespaces.ok() && (absl::IsNotFound(namespaces.status()) || IsThreadKilled(tid))) return;
  const absl::MutexLock lock(&mutex_);
  for (const auto& [pid_namespace, on_failure] : handlers_) {
    // A daemon without a free descriptor cannot tell whose thread it is.
    if (!namespaces.ok() || std::ranges::count(*namespaces, pid_namespace) > 0) on_failure(error);
  }
}

}  // namespace flockfork
