// When overlayfs copies a file to its upper layer, existing mappings keep the lower file, while
// /proc/PID/map_files leads to the upper one. Neither maps nor stat(2) shows the difference.
#pragma once

#include "system/procfs.h"

namespace flockfork {

// Returns true only if `mapping` of process `pid` provably maps the page cache of the file `fd`.
bool SharesPagesWithFile(pid_t pid, const ProcMapping& mapping, int fd);

// Returns the size of the part of a file mapping at `range` that precedes the end of its file.
absl::StatusOr<uint64_t> MeasureAccessibleBytes(pid_t pid, AddressRange range);

}  // namespace flockfork
