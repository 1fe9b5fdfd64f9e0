#pragma once

#include <string>

#include "flockfork.h"

namespace flockfork {

// Takes over the parent after the fork. Relays the clones' requests to the command at
// `socket_path`, and exits with status 0 once the command has merged all slices. If the command
// ends earlier, kills the clones and exits with status 1.
[[noreturn]] void RunParentRelay(ff_cluster* cluster, const std::string& socket_path);

}  // namespace flockfork
