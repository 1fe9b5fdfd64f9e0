#pragma once

#include "proto/records.pb.h"

namespace flockfork {

class ChannelPool;

// A fork's state is permanent once its clones are final. So before the end of a clone is recorded
// in a fork with a failed one, this makes the daemon of the fork's standalone queue record the
// outcome of its tasks, if they have one. Returns false if that daemon does not confirm it.
bool ConfirmTaskOutcome(ChannelPool& channels, const proto::ForkRecord& record);

}  // namespace flockfork
