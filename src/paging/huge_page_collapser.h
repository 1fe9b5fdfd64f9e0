#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "paging/address_space.h"
#include "paging/clone_handle.h"
#include "paging/counters.h"
#include "paging/image_index.h"
#include "paging/page_set.h"

namespace flockfork {

// Turns the complete 2 MiB blocks of a clone into huge pages, on a thread of its own. It pauses
// while pages arrive faster than a core can collapse them: delivery is then bound by CPU time, and
// the clone waits for pages, not for huge pages. See journal/huge-pages.md. Thread-safe.
class HugePageCollapser {
 public:
  HugePageCollapser(const ImageIndex& image, AddressSpace& address_space, const CloneHandle& clone,
                    PagingCounters& counters);

  // Queues each dense block that overlaps `range` and is now complete, once.
  void HandleInstalledPages(PageRange range);

 private:
  struct Task {
    PageIndex first_page = 0;
    int attempt_count = 0;
    TimePoint start_time;
  };

  void RunTasks(const std::stop_token& stop_token);

  bool IsDeliveryFast();

  // Returns false if another attempt can succeed.
  bool TryCollapse(PageIndex first_page);

  const ImageIndex& image_;
  AddressSpace& address_space_;
  const CloneHandle& clone_;
  PagingCounters& counters_;
  const TimePoint first_collapse_time_;
  PageSet queued_blocks_;
  std::atomic<uint64_t> recent_page_count_ = 0;
  TimePoint rate_sample_time_ = Clock::now();
  std::mutex mutex_;
  std::condition_variable_any has_tasks_;
  std::deque<Task> tasks_;
  std::jthread thread_;
};

}  // namespace flockfork
