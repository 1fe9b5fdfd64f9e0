#pragma once

#include <sys/types.h>

#include <cstdint>

#include "base/status.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Gives the processes of one fork distinct IDs, so that their files are distinct if named after it.
struct ProcessIdIndex {
  uint64_t clone_index = 0;    // Consecutive among the fork's attempts, from a random start.
  uint32_t process_index = 0;  // Among the processes of the attempt, from 0.
};

// Returns the first ID from `min_pid` on that no thread of `descriptor` has.
pid_t FindUnusedPid(const proto::Descriptor& descriptor, pid_t min_pid);

// Returns the ID after which the process's new threads and children are numbered. For the first
// processes of N attempts, these IDs are at least kernel.pid_max / 3N apart.
absl::StatusOr<pid_t> SelectLastPid(const proto::Descriptor& descriptor,
                                    const ProcessIdIndex& index);

// If `descriptor` has a parent_pid, gives its main thread, and so the process, a new ID. Random
// generators detect a fork by that change, and some mix the ID into their output. The IDs are
// distinct while the product of the ranges of the two indexes is at most 16,384.
absl::Status AssignProcessId(proto::Descriptor& descriptor, const ProcessIdIndex& index);

}  // namespace flockfork
