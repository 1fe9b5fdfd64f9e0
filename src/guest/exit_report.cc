#include "guest/exit_report.h"

#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>

#include "guest/cluster_handle.h"
#include "guest/daemon_connection.h"

namespace flockfork::guest {
namespace {

// Clones and fork(2) children inherit the count, but not the handles.
std::atomic<uint64_t> owner_key = 0;
std::atomic<int> open_handle_count = 0;

uint64_t GetProcessKey() { return uint64_t{GetCloneDepth()} << 32 | getpid(); }

void ReportExit(int exit_status, void* /*argument*/) {
  // exit(3) flushes next, and a SIGPIPE from that must precede the report. Another thread can hold
  // the lock forever.
  if (ftrylockfile(stdout) == 0) {
    fflush_unlocked(stdout);
    funlockfile(stdout);
  }
  DaemonConnection connection(GetLocalSocketPath());
  if (connection.Open({.operation = guest_protocol::Operation::kReportExit,
                       .offset = static_cast<uint8_t>(exit_status)}) == 0) {
    connection.ReceiveReply(Deadline(kReplyGraceMs));
  }
}

// A handler that a destructor registers runs after every other exit handler and destructor, any of
// which may still crash or close a handle. The library is never unloaded, so this runs only at
// exit.
[[gnu::destructor]] void RegisterExitReport() {
  if (open_handle_count > 0 && owner_key == GetProcessKey()) on_exit(ReportExit, nullptr);
}

}  // namespace

// ff_fork calls this under its lock.
void NoteParentHandleOpened() {
  if (owner_key.exchange(GetProcessKey()) != GetProcessKey()) open_handle_count = 0;
  ++open_handle_count;
}

void NoteParentHandleClosed() { --open_handle_count; }

}  // namespace flockfork::guest
