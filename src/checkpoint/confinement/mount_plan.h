#pragma once

#include <vector>

#include "process/mount_table.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Expresses the mounts of `guest` by the paths of `daemon`, which another host can resolve. A
// system directory or an automatic mount that equals the daemon's becomes one recursive mount. Does
// no I/O, so the fields that describe files stay unset. Neither table may be empty.
std::vector<proto::Mount> PlanMounts(const MountTable& guest, const MountTable& daemon);

}  // namespace flockfork
