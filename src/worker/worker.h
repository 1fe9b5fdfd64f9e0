#pragma once

#include "flockfork.h"

namespace flockfork {

// Takes over a clone, which never returns to the program. Runs each task that it claims in another
// process of the generation, with enough of them at once to keep the host's cores busy. Exits with
// status 0 once no task remains.
[[noreturn]] void RunWorker(ff_cluster* cluster);

}  // namespace flockfork
