#pragma once

#include "paging/cache/image_cache.h"
#include "paging/counters.h"
#include "paging/disk/disk_cache.h"
#include "paging/options.h"

namespace flockfork {

// What all generations of one host share. Thread-safe.
struct PagerContext {
  explicit PagerContext(PagerOptions pager_options) : options(std::move(pager_options)) {}

  const PagerOptions options;
  PagingCounters counters;
  ImageCache cache{options, counters};
  DiskCache disk_cache{options, counters};
};

}  // namespace flockfork
