// The shim shares no library but glibc and libflockfork with the program, which can need other
// versions. ISA-L has no archive, so the shim loads a copy with its own soname and local symbols.
#pragma once

#include "base/status.h"

namespace flockfork {

// Loads the libraries that the workers and the tasks inherit. Called once, at the fork point.
absl::Status LoadRuntimeLibraries();

}  // namespace flockfork
