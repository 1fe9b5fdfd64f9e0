#pragma once

#include "memory/clone_userfaultfds.h"
#include "memory/image_mapping.h"
#include "restore/fd_table.h"

namespace flockfork {

// Replaces the process's mappings with the descriptor's private ones, which stay empty outside the
// complete blocks of `image`, and moves the vDSO. The layout's memory extents are registered with
// the result.
absl::StatusOr<CloneUserfaultfds> RestoreMemory(const proto::Descriptor& descriptor,
                                                const ImageMapping& image, Restorer& restorer,
                                                FdTable& fd_table);

// Adds the calls that create `mapping`. `fd` is its memory file in the clone, or -1.
void AddMappingCalls(const proto::Mapping& mapping, int fd, SyscallProgram& program);

// Follows the creation of all mappings.
void RestoreGuardRegions(const proto::Descriptor& descriptor, SyscallProgram& program);

}  // namespace flockfork
