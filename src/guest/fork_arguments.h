// Checks the arguments of ff_fork_with_attributes, and converts them for the daemon.
#pragma once

#include "flockfork.h"
#include "protocol/guest_protocol.h"
#include "slurm/default_clone_hosts.h"

namespace flockfork::guest {

// With FF_FORK_KEEP_PROCESS_ID, for a program that cannot register a clone hook: if a generator
// would cause a refusal, the clones get a new ID where that is possible, and run its fork handlers.
inline constexpr uint32_t kMayReplaceProcessId = 1U << 30;

// Returns 0, or sets the last error and returns a negative errno value.
int ValidateForkCall(const ff_fork_options& options, const ff_fork_attributes& attributes);

// Leaves timeout_ms and the range counts 0.
guest_protocol::ForkArguments MakeForkArguments(const ff_fork_options& options,
                                                const ff_fork_attributes& attributes);

// Calls `append` with the consecutive parts of `clone_hosts`, or of the default if that is null.
template <typename Append>
void VisitCloneHosts(const char* clone_hosts, Append append) {
  clone_hosts != nullptr ? append(clone_hosts) : VisitDefaultCloneHosts(append);
}

}  // namespace flockfork::guest
