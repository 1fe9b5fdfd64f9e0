// The fork(2) child that the daemon captures for FF_FORK_CALLING_THREAD. See
// journal/calling-thread-forks.md.
#pragma once

#include <sys/types.h>

#include "guest/deadline.h"

namespace flockfork::guest {

// Returns 0 in the child, once it has identified itself on `connection_fd`. In the parent, returns
// the child's ID, or sets the last error and returns a negative errno value. `fork_function` can be
// null.
pid_t StartCaptureChild(pid_t (*fork_function)(), int connection_fd);

// Returns true once the child has exited, and false at `deadline`.
bool WaitForChildExit(pid_t child_pid, Deadline deadline);

// Reaps the child, and kills it at `deadline`. Returns its negated exit status, -ETIMEDOUT, or
// -ECHILD if another signal has killed it.
int WaitForCaptureChild(pid_t child_pid, Deadline deadline);

}  // namespace flockfork::guest
