#pragma once

#include <cstdint>

#include "flockfork.h"

namespace flockfork::guest {

// ff_start_process with the `flags` of protocol/task_files.h.
int StartTaskProcess(ff_cluster* cluster, int stdout_fd, int channel_fd, uint32_t flags);

}  // namespace flockfork::guest
