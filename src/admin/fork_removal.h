// Deletion of a fork's data. The ledger changes first, so it never lists a deleted file.
#pragma once

#include <string>

#include "admin/host_context.h"
#include "store/fork_state.h"

namespace flockfork {

// Deletes the records, the results and the logs.
absl::Status RemoveFork(const HostContext& context, const ForkState& state);

// Deletes the committed results. Their records keep the size and the digest, and list no replica.
absl::Status FreeResults(const HostContext& context, const std::string& fork_id);

}  // namespace flockfork
