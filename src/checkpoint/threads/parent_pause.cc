#include "checkpoint/threads/parent_pause.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "checkpoint/capture_request.h"
#include "checkpoint/threads/guest_threads.h"
#include "checkpoint/threads/thread_description.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// What a thread can change through the descriptors that a fork(2) child shares.
struct DescriptorState {
  bool has_memory_object = false;
  size_t channel_count = 0;  // Pipes, sockets and eventfds, with the fork's own connection.
  std::set<std::tuple<int, std::string, uint64_t>> nonzero_offsets;  // With number and path.
};

// Only procfs is read, because stat(2) can wait for a file server.
DescriptorState ReadDescriptorState(pid_t pid) {
  DescriptorState state;
  for (const int fd : ListProcDirectory(pid, "fd").value_or(std::vector<int>())) {
    const std::string path = ReadProcLink(pid, absl::StrCat("fd/", fd)).value_or("");
    if (fd > STDERR_FILENO) {
      state.has_memory_object |= path.ends_with(" (deleted)") || path.starts_with("/dev/shm/");
      if (path.starts_with("pipe:") || path.starts_with("socket:") || path.ends_with("[eventfd]")) {
        ++state.channel_count;
      }
    }
    const bool is_output = fd == STDOUT_FILENO || fd == STDERR_FILENO;
    if (is_output || !path.starts_with('/') || path.starts_with("/dev/")) continue;
    const std::string info = ReadProcFile(pid, absl::StrCat("fdinfo/", fd)).value_or("");
    if ((ParseNumber(FindField(info, "flags"), 8) & O_ACCMODE) == O_WRONLY) continue;
    if (const uint64_t offset = ParseNumber(FindField(info, "pos")); offset != 0) {
      state.nonzero_offsets.emplace(fd, path, offset);
    }
  }
  return state;
}

bool HasWritableSharedMapping(pid_t pid, bool ignores_semaphores) {
  const auto mappings = ReadMappings(pid, "maps");
  return !mappings.ok() || std::ranges::any_of(*mappings, [&](const ProcMapping& mapping) {
    if (ignores_semaphores && mapping.name.starts_with("/dev/shm/sem.")) return false;
    return mapping.is_shared && (mapping.protection & PROT_WRITE) != 0 &&
           !mapping.name.starts_with("anon_inode:");
  });
}

bool NeedsStop(pid_t pid, bool detaches_descriptors) {
  return !detaches_descriptors || ReadDescriptorState(pid).has_memory_object ||
         HasWritableSharedMapping(pid, /*ignores_semaphores=*/true);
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
                         bool detaches_descriptors, TimePoint deadline)
    : query_address_(query_address), detaches_descriptors_(detaches_descriptors) {
  if (FindField(ReadProcFile(parent.pid, "status").value_or(""), "Threads") == "1") return;
  // The kernel queues ignored signals for a traced thread, and they can interrupt other threads.
  if (!NeedsStop(parent.pid, detaches_descriptors)) {
    initial_offsets_ = ReadFileOffsets(parent.pid);
    return;
  }
  thread_.emplace([this, parent, calling_tid, deadline] {
    pthread_setname_np(pthread_self(), kParentPauseThreadName);
    RunInTracerProcess(deadline + kCaptureStepGrace,
                       [&] { status_ = TraceParent(parent, calling_tid, deadline); });
    if (!may_fork_.HasBeenNotified()) may_fork_.Notify();
  });
  may_fork_.WaitForNotification();
}

absl::Status ParentPause::TraceParent(const PeerIdentity& parent, pid_t calling_tid,
                                      TimePoint deadline) {
  const DescriptorState initial_state = ReadDescriptorState(parent.pid);
  // Without a stop, a capture is valid if only offsets could have changed, and none has.
  const bool has_only_offsets = !initial_state.has_memory_object &&
                                !HasWritableSharedMapping(parent.pid, detaches_descriptors_) &&
                                (detaches_descriptors_ || initial_state.channel_count <= 1);
  const auto is_state_unchanged = [&] {
    return has_only_offsets &&
           std::ranges::includes(initial_state.nonzero_offsets,
                                 ReadDescriptorState(parent.pid).nonzero_offsets);
  };
  const auto threads = GuestThreads::Attach(
      parent, {.tid = calling_tid, .trampolines = {.query_address = query_address_}},
      /*has_collapse_filter=*/false, deadline);
  if (!threads.ok()) {
    // Under another tracer, no thread can be stopped. Threads that stay blocked need no stop.
    const auto initial_counts = ReadBlockedThreads(parent.pid, calling_tid);
    may_fork_.Notify();
    may_resume_.WaitForNotification();
    const bool has_stayed_blocked =
        initial_counts.ok() && ReadBlockedThreads(parent.pid, calling_tid) == initial_counts;
    return has_stayed_blocked || is_state_unchanged() ? absl::OkStatus() : threads.status();
  }
  FF_RETURN_IF_ERROR((*threads)->TraceCallerSyscalls());
  may_fork_.Notify();
  // A stopped daemon sends no notification.
  const TimePoint resume_time = deadline + kCaptureStepGrace;
  absl::Status status = (*threads)->StopOtherThreadsAtFork(
      [&] { return may_resume_.HasBeenNotified() || Clock::now() >= resume_time; });
  if (!status.ok() && may_resume_.HasBeenNotified() && is_state_unchanged()) {
    return absl::OkStatus();
  }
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
