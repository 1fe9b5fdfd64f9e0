// The part of a capture that runs inside the guest. Linked into libflockfork, so it depends on
// nothing but the C library.
#pragma once

#include <sys/types.h>

namespace flockfork {

enum class AgentRole { kParent, kClone };

// Serves one Snapshot::Capture at the other end of `connection_fd`. Returns twice: in the parent
// once the capture has succeeded or was refused, and in each clone, where `connection_fd` then
// leads to the clone's daemon. Returns 0 and sets `role`, or a negative errno value if the
// connection broke. After 0, the next bytes on `connection_fd` are the daemon's reply.
//
// The calling thread must have all signals blocked. At most one thread of a process may be in this
// function at a time.
//
// If this process is a fork(2) child that stands for its parent, `parent_userfaultfd` is the number
// of an unused userfaultfd there.
//
// Unless `timeout_ms` is -1, the result is -ETIMEDOUT if the daemon has not finished by then.
//
// Clones keep the process ID if `replaced_pid` is 0. Otherwise the caller must be the main thread,
// and each clone gets an ID that differs from both `replaced_pid` and that of this process.
int RunCheckpointAgent(int connection_fd, AgentRole* role, int parent_userfaultfd = -1,
                       int timeout_ms = -1, pid_t replaced_pid = 0);

}  // namespace flockfork
