#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "transport/options.h"

namespace flockfork {

struct PagerOptions {
  TransportOptions transport;
  // A clone fails after one fault has waited this long.
  Duration source_timeout = 60s;
  // Each fork(2) descendant of a clone that has not called execve occupies a descriptor.
  size_t max_descendant_count = 512;
  // Keep received pages for later forks of the same user.
  bool is_reuse_enabled = true;
  // The cache holds at most cache_limit_bytes, and at most what Pager::ReserveMemory leaves of
  // memory_limit_bytes. A standby's copy counts as reserved memory, not as cache.
  uint64_t cache_limit_bytes = uint64_t{1} << 30;
  uint64_t memory_limit_bytes = UINT64_MAX;
  // Up to this much memory of ended clones stays resident for later ones. See SpareMemory.
  uint64_t spare_limit_bytes = 0;
  Duration spare_lifetime = 10min;
  // A generation's first eager_cache_bytes are copied to the cache as they arrive. See CacheFiller.
  uint64_t eager_cache_bytes = uint64_t{32} << 20;
  // Turn each complete 2 MiB block of a clone into a huge page.
  bool is_huge_page_collapse_enabled = true;
};

}  // namespace flockfork
