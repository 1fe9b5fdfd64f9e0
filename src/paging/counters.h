#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace flockfork {

// Every counter of paging: X(name, description). All of them only increase.
#define FF_PAGING_COUNTERS(X)                                                                  \
  X(faults, "Page faults of clones and their descendants")                                     \
  X(zero_faults, "Faults answered by a zero record")                                           \
  X(installed_pages, "Image pages made resident in a clone or its descendants")                \
  X(refetched_pages, "Evicted pages of served files that were needed again")                   \
  X(tracked_forks, "fork(2) calls of clones and their descendants")                            \
  X(collapsed_blocks, "2 MiB blocks of clones that became huge pages")                         \
  X(collapse_checks, "Searches for huge pages that another process created in a clone")        \
  X(collapse_failures, "Complete 2 MiB blocks that did not become huge pages")                 \
  X(source_timeouts, "Clones that failed because a page did not arrive")                       \
  X(inherited_pages, "Pages that a repeat fork took from its parent's earlier image")          \
  X(cache_hits, "Offered pages copied from another image")                                     \
  X(cache_misses, "Offered pages that no other image had")                                     \
  X(recycled_pages, "Pages of idle images that were freed after another image copied them")    \
  X(recovered_pages, "Verified pages of images that an earlier daemon left in memory")         \
  X(disk_read_pages, "Verified pages from the disk cache")                                     \
  X(disk_written_pages, "Pages written to the disk cache")                                     \
  X(damaged_pages, "Pages of an earlier daemon or of the disk cache that failed verification") \
  X(evicted_pages, "Pages evicted from images")

// Time from reading a fault until its page is resident.
struct FaultLatencyHistogram {
  // Inclusive upper bounds. The last element of `counts` has no bound.
  static constexpr std::array<Duration, 12> kBounds = {100us, 250us, 500us, 1ms,   2ms, 5ms,
                                                       10ms,  25ms,  100ms, 500ms, 2s,  10s};

  void Record(Duration latency) {
    ++counts[std::ranges::lower_bound(kBounds, latency) - kBounds.begin()];
    sum_us += ToMicroseconds(latency);
  }

  std::array<std::atomic<uint64_t>, kBounds.size() + 1> counts{};  // Not cumulative.
  std::atomic<uint64_t> sum_us = 0;
};

struct PagingCounters {
#define FF_DECLARE_COUNTER(name, description) std::atomic<uint64_t> name = 0;
  FF_PAGING_COUNTERS(FF_DECLARE_COUNTER)
#undef FF_DECLARE_COUNTER
  FaultLatencyHistogram fault_latency;
};

struct PagingCounterField {
  std::string_view name;
  std::string_view description;
  std::atomic<uint64_t> PagingCounters::*member;
};

inline constexpr std::array kPagingCounterFields = {
#define FF_DESCRIBE_COUNTER(name, description) \
  PagingCounterField{#name, description, &PagingCounters::name},
    FF_PAGING_COUNTERS(FF_DESCRIBE_COUNTER)
#undef FF_DESCRIBE_COUNTER
};

}  // namespace flockfork
