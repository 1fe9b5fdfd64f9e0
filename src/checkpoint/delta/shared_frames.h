// Finds equal pages of two snapshot processes. journal/image-delta.md has the argument.
#pragma once

#include <functional>
#include <span>

#include "base/time.h"
#include "checkpoint/delta/page_moves.h"
#include "checkpoint/memory/page_holds.h"
#include "checkpoint/memory/page_map.h"
#include "process/range_set.h"

namespace flockfork {

// PageMap::ReadEntries, ByteSource::ReadBytes and SnapshotProcess::HoldPages of one process.
struct SnapshotReader {
  std::function<absl::Status(uint64_t address, std::span<PageMapEntry> entries)> read_entries;
  std::function<absl::Status(uint64_t address, std::span<std::byte> bytes)> read_bytes;
  std::function<absl::StatusOr<std::vector<UniqueFd>>(std::span<const PageHold>)> hold_pages;
};

using PageMoveCounter = std::function<std::optional<uint64_t>()>;

// Returns the parts of `ranges` at which both processes map the same anonymous page frame or swap
// slot. Omits the kernel's zero pages, and whatever cannot be read: all of it if a process has
// ended, or if the caller lacks CAP_SYS_ADMIN. Equal frames are confirmed until `deadline`: while
// one process holds them, or else by their bytes. The bytes of equal swap slots are compared only
// if the kernel keeps moving pages.
RangeSet FindSharedFrames(const SnapshotReader& snapshot, const SnapshotReader& base,
                          std::span<const AddressRange> ranges, TimePoint deadline,
                          const PageMoveCounter& read_move_count = ReadPageMoveCount);

}  // namespace flockfork
