// Continues a blocking transfer that a ptrace stop has ended with a partial count.
#pragma once

#include <sys/user.h>

#include <optional>

#include "process/tracee.h"

namespace flockfork {

// Whether thread `tid` of `pid`, which need not be traced, sleeps in a call that waits for all its
// bytes to pass a pipe or a socket.
bool IsBlockedInTransfer(pid_t pid, pid_t tid);

// Writes the frame of flockfork_transfer_trampoline, and returns the registers with which the
// thread enters it. Returns nothing if `registers` show no partial transfer. `query_address` is
// Trampolines::query_address in the thread's process `pid`.
std::optional<user_regs_struct> PrepareTransferContinuation(pid_t pid, const Tracee& tracee,
                                                            user_regs_struct registers,
                                                            uint64_t query_address);

}  // namespace flockfork
