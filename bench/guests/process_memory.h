// The calling process's view of its own memory.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "page_pattern.h"

namespace flockfork::bench {

using PageSpan = std::span<Page>;

// Maps zeroed pages for the rest of the process's life, aligned to a huge page. Gives no advice:
// huge pages are the job of `flockfork run`.
PageSpan AllocatePages(uint64_t page_count);

// In a clone, a page is resident once it has been delivered.
uint64_t CountResidentPages(PageSpan pages);

// Returns the aligned 2 MiB blocks of private anonymous memory that are entirely resident.
std::vector<PageSpan> FindResidentBlocks();

// Fetches `blocks` and collapses them. Returns the fraction that is on huge pages afterwards.
double MoveToHugePages(std::span<const PageSpan> blocks);

// Returns a field of /proc/self/smaps_rollup, such as "Anonymous", in bytes.
uint64_t ReadMemoryStatistic(std::string_view name);

}  // namespace flockfork::bench
