#pragma once

#include "restore/restorer.h"

namespace flockfork {

// MADV_COLLAPSE maps a whole huge page of the image file without a fault, including pages that have
// not arrived or that the process has discarded. This seccomp filter makes that advice fail with
// EINVAL, and io_uring, whose requests no filter sees, with ENOSYS. Call it while the clone has one
// thread and the daemon's credentials. See journal/foreign-collapse.md.
void AddCollapseFilter(Restorer& restorer);

}  // namespace flockfork
