// System V shared memory that the program has attached at its fork point. A clone has a copy of
// each segment, whose ID means nothing on its host, and the parent never runs the program's
// cleanup. So the shim replaces shmctl(2) for these IDs: IPC_RMID removes the parent's segment, and
// IPC_STAT describes the clone's copy, which has one attachment.
#pragma once

#include <functional>

#include "base/status.h"

namespace flockfork {

// Called at the fork point.
absl::Status RecordSharedSegments();

// Called in each clone. `request_removal` has to reach RemoveSharedSegment in the parent.
void RedirectSharedSegments(std::function<absl::Status(int segment_id)> request_removal);

// Does nothing unless the segment was recorded. The kernel frees it after its last detachment.
void RemoveSharedSegment(int segment_id);

// Waits until the fork's snapshot process has detached the removed segments, so that the parent's
// exit frees their memory, as in a plain run.
void WaitForSnapshotDetachment();

}  // namespace flockfork
