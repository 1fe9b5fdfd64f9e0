#pragma once

#include <sys/user.h>

#include <cstdint>
#include <set>

#include "checkpoint/memory/mapping_capture.h"
#include "process/tracee.h"

namespace flockfork {

// Returns the addresses of the pages that the kernel will access for a stopped thread without
// waiting for userfaultfd, so that a clone must fetch them before the thread runs:
// - The futex of an interrupted or imminent FUTEX_LOCK_PI, which would fail with EFAULT.
// - The robust list and its futexes, which would stay locked after the thread exits.
// `registers` is null for the thread that called ff_fork. The result can have invalid addresses.
std::set<uint64_t> FindFutexPages(const Tracee& tracee, const user_regs_struct* registers,
                                  uint64_t robust_list_address);

// Removes the addresses that cannot hold a mutex from the threads of `descriptor`.
void RemoveUnwritableFutexPages(std::span<const GuestMapping> mappings,
                                proto::Descriptor& descriptor);

}  // namespace flockfork
