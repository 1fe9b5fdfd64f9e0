#include "checkpoint/threads/parent_pause.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <map>

#include "base/procfs.h"
#include "checkpoint/capture_request.h"
#include "checkpoint/threads/guest_threads.h"
#include "checkpoint/threads/thread_description.h"

namespace flockfork {
namespace {

// Only the names are read, because stat(2) can wait for a file server.
bool HasOpenMemoryObject(pid_t pid) {
  return std::ranges::any_of(
      ListProcDirectory(pid, "fd").value_or(std::vector<int>()), [pid](int fd) {
        const std::string path = ReadProcLink(pid, absl::StrCat("fd/", fd)).value_or("");
        return fd > STDERR_FILENO &&
               (path.ends_with(" (deleted)") || path.starts_with("/dev/shm/"));
      });
}

bool HasWritableSharedMemory(pid_t pid, bool ignores_semaphores) {
  if (HasOpenMemoryObject(pid)) return true;
  const auto mappings = ReadMappings(pid, "maps");
  return !mappings.ok() || std::ranges::any_of(*mappings, [&](const ProcMapping& mapping) {
    if (ignores_semaphores && mapping.name.starts_with("/dev/shm/sem.")) return false;
    return mapping.is_shared && (mapping.protection & PROT_WRITE) != 0 &&
           !mapping.name.starts_with("anon_inode:");
  });
}

// The voluntary and involuntary context switch counts, by thread ID.
using SwitchCounts = std::map<pid_t, std::pair<std::string, std::string>>;

// Covers all threads but `calling_tid`, and fails if one is running. So if two calls return equal
// counts, none of those threads has run between them.
absl::StatusOr<SwitchCounts> ReadBlockedThreads(pid_t pid, pid_t calling_tid) {
  FF_ASSIGN_OR_RETURN(const std::vector<int> tids, ListProcDirectory(pid, "task"));
  SwitchCounts counts;
  for (const pid_t tid : tids) {
    // Unlike the state in `status`, this file shows that the thread has left its CPU.
    FF_ASSIGN_OR_RETURN(const std::string syscall_text,
                        ReadProcFile(pid, absl::StrCat("task/", tid, "/syscall")));
    FF_ASSIGN_OR_RETURN(const std::string status_text,
                        ReadProcFile(pid, absl::StrCat("task/", tid, "/status")));
    if (ParseInnerTid(status_text) == calling_tid) continue;
    if (syscall_text.starts_with("running")) {
      return absl::UnavailableError(absl::StrFormat("thread %d is running", tid));
    }
    counts[tid] = {std::string(FindField(status_text, "voluntary_ctxt_switches")),
                   std::string(FindField(status_text, "nonvoluntary_ctxt_switches"))};
  }
  return counts;
}

}  // namespace

ParentPause::ParentPause(const PeerIdentity& parent, pid_t calling_tid, uint64_t query_address,
                         bool ignores_semaphores, TimePoint deadline)
    : query_address_(query_address) {
  if (FindField(ReadProcFile(parent.pid, "status").value_or(""), "Threads") == "1") return;
  if (!HasWritableSharedMemory(parent.pid, ignores_semaphores)) return;
  thread_.emplace([this, parent, calling_tid, deadline] {
    pthread_setname_np(pthread_self(), kParentPauseThreadName);
    RunInTracerProcess([&] { status_ = TraceParent(parent, calling_tid, deadline); });
    if (!may_fork_.HasBeenNotified()) may_fork_.Notify();
  });
  may_fork_.WaitForNotification();
}

absl::Status ParentPause::TraceParent(const PeerIdentity& parent, pid_t calling_tid,
                                      TimePoint deadline) {
  const auto threads = GuestThreads::Attach(
      parent, {.tid = calling_tid, .trampolines = {.query_address = query_address_}},
      /*has_collapse_filter=*/false, deadline);
  if (!threads.ok()) {
    // Under another tracer, no thread can be stopped. Threads that stay blocked need no stop.
    const auto initial_counts = ReadBlockedThreads(parent.pid, calling_tid);
    if (!initial_counts.ok()) return threads.status();
    may_fork_.Notify();
    may_resume_.WaitForNotification();
    const bool is_unchanged = ReadBlockedThreads(parent.pid, calling_tid) == initial_counts;
    return is_unchanged ? absl::OkStatus() : threads.status();
  }
  FF_RETURN_IF_ERROR((*threads)->TraceCallerSyscalls());
  may_fork_.Notify();
  // A stopped daemon sends no notification.
  const TimePoint resume_time = deadline + kCaptureStepGrace;
  absl::Status status = (*threads)->StopOtherThreadsAtFork(
      [&] { return may_resume_.HasBeenNotified() || Clock::now() >= resume_time; });
  if (status.ok())
    may_resume_.WaitForNotificationWithTimeout(absl::FromChrono(resume_time - Clock::now()));
  if (Clock::now() < resume_time && (!status.ok() || may_resume_.HasBeenNotified())) return status;
  return absl::DeadlineExceededError("the capture did not finish before the deadline");
}

absl::Status ParentPause::ResumeThreads() {
  if (thread_.has_value()) may_resume_.Notify();
  thread_.reset();
  return status_;
}

}  // namespace flockfork
