#pragma once

#include "base/status.h"
#include "client/admin_client.h"

namespace flockfork {

// Returns a client for the pool that pool_locator.h selects.
absl::StatusOr<AdminClient> ConnectToPool();

// Replaces a prefix of one listed fork's ID by that ID. The daemon reports any other unknown ID.
absl::Status CompleteForkId(const AdminClient& client, std::string& fork_id);

}  // namespace flockfork
