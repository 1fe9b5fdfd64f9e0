// Before Linux 6.15, the daemon cannot read a parent's exit status once the parent is reaped. So a
// parent that calls exit(3) with an open handle reports its status.
#pragma once

namespace flockfork::guest {

// Call when this process has obtained a parent's handle, and when it has closed one.
void RecordParentHandleOpened(const char* fork_id);
void RecordParentHandleClosed(const char* fork_id, bool has_daemon_answered);

}  // namespace flockfork::guest
