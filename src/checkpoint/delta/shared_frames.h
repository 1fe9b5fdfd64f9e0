// Finds equal pages of two snapshot processes without reading them. journal/image-delta.md has the
// argument.
#pragma once

#include <functional>
#include <span>

#include "checkpoint/memory/page_map.h"
#include "process/range_set.h"

namespace flockfork {

// PageMap::ReadEntries of one process.
using EntryReader = std::function<absl::Status(uint64_t address, std::span<PageMapEntry> entries)>;

// Returns the parts of `ranges` at which both processes map the same anonymous page frame or swap
// slot. Omits the kernel's zero pages, and whatever cannot be read: all of it if a process has
// ended, or if the caller lacks CAP_SYS_ADMIN.
RangeSet FindSharedFrames(const EntryReader& read_entries, const EntryReader& read_base_entries,
                          std::span<const AddressRange> ranges);

}  // namespace flockfork
