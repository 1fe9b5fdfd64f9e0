#pragma once

#include <sys/user.h>

#include <cstdint>
#include <set>

#include "checkpoint/tracee.h"

namespace flockfork {

// Returns the addresses of the pages that the kernel will access for a stopped thread without
// waiting for userfaultfd, so that a clone must fetch them before the thread runs:
// - The futex of an interrupted FUTEX_LOCK_PI, which would fail with EFAULT when it restarts.
// - The robust list and its futexes, which would stay locked after the thread exits.
std::set<uint64_t> FindFutexPages(const Tracee& tracee, const user_regs_struct& registers,
                                  uint64_t robust_list_address);

}  // namespace flockfork
