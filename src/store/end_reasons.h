// Values of ForkRecord.abort_reason that daemons evaluate. They are part of the stored format.
#pragma once

namespace flockfork {

// A standalone task queue writes one of these two before it ends its clones, also into a committed
// record. It then decides the fork's overall state.
inline constexpr char kTasksCompleteReason[] = "its tasks are complete";
inline constexpr char kTaskCancelledReason[] = "one of its tasks was cancelled";

inline constexpr char kSnapshotLossReason[] =
    "the parent's snapshot process was killed before the clones started, possibly by the OOM "
    "killer";

}  // namespace flockfork
