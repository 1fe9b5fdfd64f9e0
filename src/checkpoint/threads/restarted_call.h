#pragma once

#include "process/tracee.h"

namespace flockfork {

// Returns the number of the timed wait that a stopped thread continues through restart_syscall(2).
// The kernel keeps only the call's arguments, which are in `registers`.
uint64_t IdentifyRestartedCall(const Tracee& tracee, const user_regs_struct& registers);

}  // namespace flockfork
