#pragma once

#include <sys/user.h>

#include <cstdint>
#include <set>

#include "checkpoint/memory/mapping_capture.h"
#include "process/tracee.h"

namespace flockfork {

// These return the addresses of the pages that the kernel will access for a stopped thread without
// waiting for userfaultfd, so that a clone must fetch them before the thread runs. The results can
// have invalid addresses.

// The futex of an interrupted or imminent FUTEX_LOCK_PI, which would fail with EFAULT.
std::set<uint64_t> FindFutexPages(const user_regs_struct& registers);
// A robust list of process `pid` and its futexes, which would stay locked after the thread exits.
// The list can lie in a mapped file, so this can block.
std::set<uint64_t> FindRobustListPages(pid_t pid, uint64_t head_address);

// Removes the addresses that cannot hold a mutex from the threads of `descriptor`.
void RemoveUnwritableFutexPages(std::span<const GuestMapping> mappings,
                                proto::Descriptor& descriptor);

}  // namespace flockfork
