#pragma once

#include <atomic>
#include <cstdint>

#include "paging/counters.h"
#include "paging/options.h"
#include "paging/page_cache.h"
#include "paging/spare_memory.h"

namespace flockfork {

// What all generations of one host share. Thread-safe.
struct PagerContext {
  explicit PagerContext(const PagerOptions& pager_options) : options(pager_options) {}

  const PagerOptions options;
  PagingCounters counters;
  SpareMemory spare_memory{options.spare_limit_bytes, options.spare_lifetime};
  PageCache cache{/*limit_bytes=*/0, counters};
  std::atomic<uint64_t> saved_page_bytes = 0;  // The memory of all SavedPages.
};

}  // namespace flockfork
