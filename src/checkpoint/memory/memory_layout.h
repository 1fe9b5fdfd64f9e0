#pragma once

#include <span>

#include "checkpoint/frozen_image.h"
#include "checkpoint/memory/mapping_capture.h"
#include "checkpoint/memory/snapshot_process.h"

namespace flockfork {

// Returns the addresses that are zero by record: holes of copied shared memory, and private
// anonymous pages that are neither present nor swapped out nor in `unfetched_ranges`. To keep the
// descriptor small, ranges of a few pages can be omitted; they are read like any page.
absl::StatusOr<RangeSet> FindUntouchedRanges(std::span<const GuestMapping> mappings,
                                             pid_t snapshot_pid, const RangeSet& unfetched_ranges);

// Adds the guard regions of the snapshot, which nobody can read, to `descriptor` and returns them.
absl::StatusOr<RangeSet> DescribeGuardRegions(std::span<const GuestMapping> mappings,
                                              pid_t snapshot_pid, proto::Descriptor& descriptor);

// Returns the memory that fork(2) would zero in a child.
RangeSet FindWipedRanges(std::span<const GuestMapping> mappings);

// Adds `mappings` to `descriptor` and their contents, without `zero_ranges`, to `image`.
// `inherited_file_ranges` are those of InheritedMemory.
void DescribeMemory(std::span<const GuestMapping> mappings,
                    const std::shared_ptr<SnapshotProcess>& snapshot, const RangeSet& zero_ranges,
                    const RangeSet& inherited_file_ranges, FrozenImage& image,
                    proto::Descriptor& descriptor);

}  // namespace flockfork
