#pragma once

#include <absl/synchronization/mutex.h>

#include <vector>

#include "memory/page_set.h"
#include "paging/cache/host_image.h"
#include "paging/fault/address_space.h"
#include "paging/fault/clone_handle.h"
#include "paging/pager_context.h"
#include "transport/runtime/worker_pool.h"

namespace flockfork {

// Turns the complete, dense 2 MiB blocks of a running clone into huge pages, on a thread of its
// own. A block of the image file is mapped with small pages instead, since its mapping has
// MADV_NOHUGEPAGE. See journal/huge-pages.md and journal/foreign-collapse.md. Thread-safe.
class BlockCollapser {
 public:
  BlockCollapser(const HostImage& image, AddressSpace& address_space, const CloneHandle& clone,
                 PagerContext& context);

  // Queues each block that overlaps `range` and is now complete, once.
  void HandleNewPages(PageRange range);

  // Starts to collapse the queued blocks that need a copy, unless the clone is still young and
  // small. Call it periodically.
  void SubmitDueBlocks();

 private:
  void SubmitBlock(PageRange block);
  void MapBlock(PageRange block);
  void CollapseBlock(PageRange block);

  // Returns false if another attempt can succeed.
  bool TryCollapse(PageRange block);

  const HostImage& image_;
  AddressSpace& address_space_;
  const CloneHandle& clone_;
  PagerContext& context_;
  const TimePoint start_time_ = Clock::now();
  PageSet complete_blocks_;
  absl::Mutex mutex_;
  uint64_t copied_block_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<PageRange> queued_blocks_ ABSL_GUARDED_BY(mutex_);
  // More threads would only queue for the clone's mmap lock, and keep faults from it.
  WorkerPool worker_{"ff-blocks", /*max_thread_count=*/1, /*nice_offset=*/-8};
};

}  // namespace flockfork
