#pragma once

#include "store/fork_store.h"

namespace flockfork {

// Leaves the fork without a coordinator key if `host` has taken over with `epoch`, and makes such a
// write that is still in flight fail.
absl::Status RevokeTakeover(ForkStore& forks, const std::string& fork_id,
                            const proto::HostReference& host, uint64_t epoch, TimePoint deadline);

}  // namespace flockfork
