// Detects clones that all wait for a message after their parent has ended.
#pragma once

#include <sys/types.h>

#include <optional>

#include "rpc/channel_pool.h"
#include "store/fork_state.h"

namespace flockfork {

// Returns the sum of the context switches of the clone's threads that only another of its threads
// can wake. Returns nothing if it has more than `receiver_count` other threads, a timer, or a
// child and a signal handler.
std::optional<uint64_t> CountIdleThreadSwitches(pid_t clone_pid, size_t receiver_count);

// Whether the process has more than one thread that can continue without the help of another.
bool HasSeveralActiveThreads(pid_t pid);

// Fails the receives of all remaining clones if none of them can ever send. Does nothing unless
// `caller_id` is the first member that has not ended, and a clone.
void BreakReceiveDeadlock(ChannelPool& channels, const ForkState& state, uint32_t caller_id);

}  // namespace flockfork
