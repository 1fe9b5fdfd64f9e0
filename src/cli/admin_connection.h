#pragma once

#include "admin/admin_client.h"
#include "base/status.h"

namespace flockfork {

// Returns a client for the pool that pool_locator.h selects.
absl::StatusOr<AdminClient> ConnectToPool();

}  // namespace flockfork
