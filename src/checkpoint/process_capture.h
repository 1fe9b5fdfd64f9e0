// Process-wide state other than memory and file descriptors.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <span>

#include "base/status.h"
#include "base/time.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Adds limits, directories and the address space's boundaries to `descriptor`.
absl::Status DescribeProcessAttributes(pid_t pid, proto::Descriptor& descriptor);

// Adds signal actions, timers and clocks to `descriptor`. The agent on `connection_fd` must be the
// only thread of `pid` that runs. `traced_tid` is as for WaitForAgent.
absl::Status DescribeAgentState(pid_t pid, pid_t traced_tid, int connection_fd, TimePoint deadline,
                                proto::Descriptor& descriptor);

// Reads again each timer whose signal is among the pending `signals`. It may have expired after
// DescribeAgentState, and would then fire a second time in a clone.
absl::Status UpdateExpiredTimers(std::span<const siginfo_t> signals, int connection_fd,
                                 TimePoint deadline, proto::Descriptor& descriptor);

}  // namespace flockfork
