#pragma once

#include <stop_token>

#include "results/data_directory.h"

namespace flockfork {

// Until a stop request, keeps DataDirectory::IsStalled current and initializes a disk that replaces
// the one of `directory`.
void MonitorDisk(const std::stop_token& stop_token, DataDirectory& directory,
                 Duration stall_timeout);

}  // namespace flockfork
