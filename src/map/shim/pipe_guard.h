#pragma once

#include "base/status.h"

namespace flockfork {

// Called at the fork point, for the pipes that other processes write. Replaces each that is at its
// end with /dev/null, so that it can be forked. Fails for the others: they are a second input, of
// which no clone would get its part.
absl::Status DetachInputPipes();

}  // namespace flockfork
