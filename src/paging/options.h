#pragma once

#include <cstdint>

#include "base/time.h"
#include "transport/options.h"

namespace flockfork {

struct PagerOptions {
  TransportOptions transport;
  // A clone fails after one fault has waited this long.
  Duration source_timeout = 60s;
  // Keep received pages for later forks of the same user.
  bool is_reuse_enabled = true;
  // The cache holds at most cache_limit_bytes, and at most what Pager::ReserveMemory leaves of
  // memory_limit_bytes. A standby's copy counts as reserved memory, not as cache.
  uint64_t cache_limit_bytes = uint64_t{1} << 30;
  uint64_t memory_limit_bytes = UINT64_MAX;
  // Turn each complete 2 MiB block of a clone into a huge page.
  bool is_huge_page_collapse_enabled = true;
};

}  // namespace flockfork
