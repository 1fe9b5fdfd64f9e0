#pragma once

#include "memory/image_mapping.h"
#include "restore/fd_table.h"

namespace flockfork {

// Replaces the anonymous memory at `image.ranges` with private mappings of the image file, and
// populates the complete blocks. Call it while the clone has one thread and the daemon's
// credentials. The ranges must be registered with userfaultfd before anything accesses them.
absl::Status MapHostImage(const proto::Descriptor& descriptor, const ImageMapping& image,
                          Restorer& restorer, FdTable& fd_table);

}  // namespace flockfork
