// A traced program cannot read a substitute, and its caller might ignore that error.
#pragma once

#include <sys/types.h>

#include <span>

#include "base/status.h"

namespace flockfork {

// Call it when a system call of the stopped thread `tid` has given ENOENT. Completes a lookup of a
// substitute as the shim does, and fails for an open. `sizes` has the size of each input.
absl::Status CompleteSubstituteCall(pid_t tid, std::span<const int64_t> sizes);

}  // namespace flockfork
