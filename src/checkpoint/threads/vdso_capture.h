// What a clone on another kernel build needs of the parent's vDSO. See journal/foreign-vdso.md.
#pragma once

#include <sys/types.h>

#include "proto/descriptor.pb.h"

namespace flockfork {

// Call it during the pause, because the result has the time of the coarse clocks.
proto::Vdso DescribeVdso();

// The description lacks the clock offsets of a time namespace. So this removes it if the process
// `snapshot_pid` is in one, and a thread or signal frame of `descriptor` is inside the vDSO.
void RemoveUnusableVdsoDescription(pid_t snapshot_pid, proto::Descriptor& descriptor);

}  // namespace flockfork
