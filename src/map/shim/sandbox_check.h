// Finds a sandbox from which the program cannot be forked before the program has loaded anything.
#pragma once

#include "base/status.h"

namespace flockfork {

// Has the daemon capture a child of the calling process.
absl::Status CheckSandbox();

// Fails unless a program that the calling process executes now would load the shim.
absl::Status CheckShimIsInherited();

}  // namespace flockfork
