#pragma once

#include "paging/counters.h"
#include "paging/options.h"
#include "paging/store/image_store.h"

namespace flockfork {

// What all generations of one host share. Thread-safe.
struct PagerContext {
  explicit PagerContext(PagerOptions pager_options) : options(std::move(pager_options)) {}

  const PagerOptions options;
  PagingCounters counters;
  ImageStore store{options, counters};
};

}  // namespace flockfork
