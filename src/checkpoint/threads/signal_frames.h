#pragma once

#include <span>

#include "checkpoint/memory/mapping_capture.h"

namespace flockfork {

// Does for the signal frames on the threads' stacks what MoveThreadsToPortableInstructions does for
// their registers. It changes the memory of `snapshot`, so no page may have been served yet.
// Lists the frames that return into the vDSO in `descriptor`.
absl::Status MoveSignalFramesToPortableInstructions(std::span<const GuestMapping> mappings,
                                                    proto::Descriptor& descriptor,
                                                    SnapshotProcess& snapshot);

}  // namespace flockfork
