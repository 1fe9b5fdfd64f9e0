#pragma once

#include "client/admin_client.h"

namespace flockfork {

// Prints the pool's totals and one row for each running fork. With `is_continuous` it redraws the
// terminal once per second until the process is interrupted.
absl::Status MonitorForks(const AdminClient& client, bool is_continuous);

}  // namespace flockfork
