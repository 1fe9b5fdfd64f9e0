#pragma once

#include "base/status.h"

namespace flockfork {

// A process with PID 1 cannot be forked onto other hosts. If the caller has that PID and one
// thread, this returns in a child. PID 1 then forwards signals to the child, reaps orphans, and
// exits with the child's status, or with 128 plus the number of the signal that has killed it.
absl::Status LeaveInitProcess();

}  // namespace flockfork
