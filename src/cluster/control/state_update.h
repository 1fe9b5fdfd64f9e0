// The transfer of a fork's state from its coordinator to the hosts of its clones.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "proto/control.pb.h"
#include "store/fork_state.h"

namespace flockfork {

// Returns what `state` has beyond a state at `known_revision`. `serialized_record` is that of
// `state`, which is encoded once for all hosts.
proto::ForkStateUpdate EncodeStateUpdate(const ForkState& state,
                                         const std::string& serialized_record,
                                         int64_t known_revision);

// Returns the argument for ForkView::ApplyState on a view that holds `known`. Members that `update`
// omits have their default values and revision 0.
absl::StatusOr<ForkState> DecodeStateUpdate(const proto::ForkStateUpdate& update,
                                            const ForkState& known);

}  // namespace flockfork
