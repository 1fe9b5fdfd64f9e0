#include "checkpoint/threads/parent_pause.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/procfs.h"
#include "checkpoint/threads/guest_threads.h"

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

bool CanOtherThreadsWriteSharedMemory(pid_t pid) {
  if (FindField(ReadProcFile(pid, "status").value_or(""), "Threads") == "1") return false;
  if (HasOpenMemoryObject(pid)) return true;
  const auto mappings = ReadMappings(pid, "maps");
  return !mappings.ok() || std::ranges::any_of(*mappings, [](const ProcMapping& mapping) {
    return mapping.is_shared && (mapping.protection & PROT_WRITE) != 0 &&
           !mapping.name.starts_with("anon_inode:");
  });
}

}  // namespace

ParentPause::ParentPause(const PeerIdentity& parent, pid_t calling_tid, TimePoint deadline) {
  if (!CanOtherThreadsWriteSharedMemory(parent.pid)) return;
  thread_.emplace([this, parent, calling_tid, deadline] {
    pthread_setname_np(pthread_self(), kParentPauseThreadName);
    status_ = TraceParent(parent, calling_tid, deadline);
    if (!may_fork_.HasBeenNotified()) may_fork_.Notify();
  });
  may_fork_.WaitForNotification();
}

absl::Status ParentPause::TraceParent(const PeerIdentity& parent, pid_t calling_tid,
                                      TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(
      const auto threads,
      GuestThreads::Attach(parent, {.tid = calling_tid}, /*has_collapse_filter=*/false, deadline));
  FF_RETURN_IF_ERROR(threads->TraceCallerSyscalls());
  may_fork_.Notify();
  FF_RETURN_IF_ERROR(
      threads->StopOtherThreadsAtFork([this] { return may_resume_.HasBeenNotified(); }));
  may_resume_.WaitForNotification();
  return absl::OkStatus();
}

absl::Status ParentPause::ResumeThreads() {
  if (thread_.has_value()) may_resume_.Notify();
  thread_.reset();
  return status_;
}

}  // namespace flockfork
