// What the kernel reports about a local guest process.
#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <optional>
#include <string>

namespace flockfork {

struct GuestSummary {
  std::string name;
  std::string command;        // The arguments, joined by spaces and truncated.
  uint64_t memory_bytes = 0;  // Resident and swapped.
};

absl::StatusOr<GuestSummary> SummarizeGuest(pid_t pid);

// Returns the wait(2) status of another process's child that has exited. It is unknown once the
// process is reaped, on kernels before 6.15.
std::optional<int> ReadExitStatus(pid_t pid, int pidfd);

}  // namespace flockfork
