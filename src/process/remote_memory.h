#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <cstdint>
#include <span>

namespace flockfork {

// Reads the memory of thread `tid`, and waits for the pages that a clone has not fetched. Returns a
// short count at an unreadable page, and 0 if the thread exits first.
//
// A direct process_vm_readv(2) would wait forever for a page that never arrives: it keeps the
// address space alive, and with it the userfaultfd. So the call runs in a process that can be
// killed. That is slow, so first try /proc/PID/mem, which does not wait.
absl::StatusOr<size_t> ReadMemoryUntilExit(pid_t tid, uint64_t address,
                                           std::span<std::byte> destination);

// Returns the number of bytes that /proc/`tid`/mem gives, which ends at the first unfetched page.
size_t ReadFetchedMemory(pid_t tid, uint64_t address, std::span<std::byte> destination);

}  // namespace flockfork
