#pragma once

#include "base/status.h"
#include "client/admin_client.h"

namespace flockfork {

// Returns a client for the pool that pool_locator.h selects.
absl::StatusOr<AdminClient> ConnectToPool();

}  // namespace flockfork
