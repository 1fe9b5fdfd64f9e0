#include "guest/exit_report.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "guest/cluster_handle.h"
#include "guest/daemon_connection.h"
#include "guest/malloc_ptr.h"
#include "protocol/release_marker.h"
#include "protocol/task_protocol.h"

namespace flockfork::guest {
namespace {

// A list that only grows, so that an exit or a fork at any instant finds it intact.
struct HandleEntry {
  // Any other value than GetProcessKey() means unused, since clones and fork(2) children inherit
  // the list, but not the handles.
  std::atomic<uint64_t> owner_key;
  char fork_id[guest_protocol::kForkIdCapacity];
  HandleEntry* next;
};
std::atomic<HandleEntry*> first_entry = nullptr;

uint64_t GetProcessKey() { return uint64_t{GetCloneDepth()} << 32 | getpid(); }

template <typename Predicate>
HandleEntry* FindEntry(bool is_open, Predicate predicate) {
  HandleEntry* entry = first_entry;
  const uint64_t key = entry != nullptr ? GetProcessKey() : 0;
  while (entry != nullptr && ((entry->owner_key == key) != is_open || !predicate(*entry))) {
    entry = entry->next;
  }
  return entry;
}

HandleEntry* FindEntry(bool is_open) {
  return FindEntry(is_open, [](const HandleEntry&) { return true; });
}

void SetReleaseMarker(const char* fork_id, const char* suffix = "") {
  const std::string_view socket_path = GetLocalSocketPath();
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%.*s%s/%s%s", static_cast<int>(socket_path.rfind('/') + 1),
           socket_path.data(), kReleaseMarkerDirectoryName, fork_id, suffix);
  const timespec times[2] = {};
  utimensat(AT_FDCWD, path, times, AT_SYMLINK_NOFOLLOW);
}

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
    if (connection.ReceiveReply(Deadline(kReplyGraceMs)) == 0) return;
  }
  if (static_cast<uint8_t>(exit_status) != 0) return;
  FindEntry(/*is_open=*/true, [](const HandleEntry& entry) {
    SetReleaseMarker(entry.fork_id);
    return false;
  });
}

// A handler that a destructor registers runs after every other exit handler and destructor, any of
// which may still crash or close a handle. The library is never unloaded, so this runs only at
// exit.
[[gnu::destructor]] void RegisterExitReport() {
  if (FindEntry(/*is_open=*/true) != nullptr) on_exit(ReportExit, nullptr);
}

}  // namespace

extern "C" void ff_set_confirmation_marker(const char* fork_id) {
  SetReleaseMarker(fork_id, kConfirmationMarkerSuffix);
}

// ff_fork calls this under its lock.
void RecordParentHandleOpened(const char* fork_id) {
  HandleEntry* entry = FindEntry(/*is_open=*/false);
  if (entry == nullptr) {
    entry = AllocateZeroed<HandleEntry>().release();
    if (entry == nullptr) return;
    entry->next = first_entry;
    first_entry = entry;
  }
  snprintf(entry->fork_id, sizeof entry->fork_id, "%s", fork_id);
  entry->owner_key = GetProcessKey();
}

void RecordParentHandleClosed(const char* fork_id, bool has_daemon_answered) {
  if (!has_daemon_answered) SetReleaseMarker(fork_id);
  const auto has_fork_id = [&](const HandleEntry& entry) {
    return strcmp(entry.fork_id, fork_id) == 0;
  };
  if (HandleEntry* entry = FindEntry(/*is_open=*/true, has_fork_id)) entry->owner_key = 0;
}

}  // namespace flockfork::guest
