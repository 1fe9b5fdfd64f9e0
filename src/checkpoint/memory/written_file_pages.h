// The pages of private file mappings that differ from the file. MADV_DONTNEED reverts them.
#pragma once

#include <span>

#include "checkpoint/frozen_image.h"
#include "checkpoint/memory/mapping_capture.h"
#include "memory/inherited_memory.h"

namespace flockfork {

// Returns the pages that the guest, or an ancestor of a guest that is a clone, has written.
absl::StatusOr<RangeSet> FindWrittenFileRanges(std::span<const GuestMapping> mappings,
                                               const SnapshotProcess& snapshot,
                                               const InheritedMemory& inherited);

// Copies up to 16 MiB of the data files' own bytes at `written_ranges` to `image`, which has all
// its memory. Omits a file that has changed since the pause.
absl::Status AddOriginalFilePages(std::span<const GuestMapping> mappings,
                                  const RangeSet& written_ranges, FrozenImage& image);

}  // namespace flockfork
