// What a clone on another kernel build needs of the parent's vDSO. See journal/foreign-vdso.md.
#pragma once

#include "checkpoint/memory/snapshot_process.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Call it during the pause, because the result has the time of the coarse clocks.
proto::Vdso DescribeVdso();

// If `snapshot` is in a time namespace, and a thread or signal frame of `descriptor` is inside the
// vDSO, adds that namespace's clock offsets to the description. A call in progress must finish with
// them. Removes the description if the layout of the data is unknown.
absl::Status AddTimeNamespaceData(SnapshotProcess& snapshot, TimePoint deadline,
                                  proto::Descriptor& descriptor);

}  // namespace flockfork
