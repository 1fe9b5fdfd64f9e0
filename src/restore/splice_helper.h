#pragma once

#include "base/clone_userfaultfds.h"
#include "restore/fd_table.h"
#include "restore/restorer.h"

namespace flockfork {

// Maps the helper's two pages at an address that the kernel chooses, and starts its process. Call
// it while the clone has one thread and the daemon's credentials.
absl::StatusOr<SpliceHelper> StartSpliceHelper(const proto::Descriptor& descriptor,
                                               Restorer& restorer, FdTable& fd_table);

}  // namespace flockfork
