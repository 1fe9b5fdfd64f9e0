#pragma once

#include <sys/types.h>

#include "base/status.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Returns the first ID from `min_pid` on that no thread of `descriptor` has.
pid_t FindUnusedPid(const proto::Descriptor& descriptor, pid_t min_pid);

// Returns a random ID that no thread of `descriptor` has.
absl::StatusOr<pid_t> GenerateUnusedPid(const proto::Descriptor& descriptor);

// If `descriptor` has a parent_pid, gives its main thread, and so the process, a random ID. Random
// generators detect a fork by that change, and some mix the ID into their output.
absl::Status AssignProcessId(proto::Descriptor& descriptor);

}  // namespace flockfork
