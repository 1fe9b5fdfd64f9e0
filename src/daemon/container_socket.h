#pragma once

#include "base/status.h"
#include "config/daemon_config.h"

namespace flockfork {

// Links the listening guest socket into kContainerDirectoryName. A container that binds this
// directory reaches a restarted daemon too, and does not reach the admin socket.
absl::Status LinkContainerSocket(const DaemonConfig& config);

}  // namespace flockfork
