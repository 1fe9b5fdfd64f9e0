#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <vector>

#include "base/page_set.h"
#include "paging/fault/address_space.h"
#include "paging/fault/block_sharer.h"
#include "paging/fault/clone_handle.h"
#include "paging/image/image_index.h"
#include "paging/pager_context.h"
#include "transport/runtime/worker_pool.h"

namespace flockfork {

// Turns the complete, dense 2 MiB blocks of a clone into huge pages and shares them with the cache,
// on a thread of its own. It follows delivery closely, so that arriving pages reuse the small pages
// that it frees. See journal/huge-pages.md. Thread-safe.
class BlockFinisher {
 public:
  BlockFinisher(const ImageIndex& image, AddressSpace& address_space, const CloneHandle& clone,
                BlockSharer& sharer, PagerContext& context);

  // Requires that the clone has ended or has been killed. Spare memory replaces its huge pages.
  ~BlockFinisher();

  // Queues each dense block that overlaps `range` and is now complete, once.
  void HandleInstalledPages(PageRange range);

  // Starts to collapse the queued blocks, unless the clone is still young and small. Call it
  // periodically.
  void SubmitDueBlocks();

  // Collapses no further blocks, and waits until the queued ones are shared.
  void FinishSharing();

 private:
  bool IsCollapseDue() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void QueueBlock(PageRange block);
  void FinishBlock(PageRange block);
  void CollapseBlock(PageIndex first_page);

  // Returns false if another attempt can succeed.
  bool TryCollapse(PageIndex first_page);

  const ImageIndex& image_;
  AddressSpace& address_space_;
  const CloneHandle& clone_;
  BlockSharer& sharer_;
  PagerContext& context_;
  const TimePoint start_time_ = Clock::now();
  PageSet complete_blocks_;
  std::atomic<bool> is_collapse_enabled_;
  std::atomic<uint64_t> collapsed_count_ = 0;
  std::atomic<uint64_t> finished_count_ = 0;
  absl::Mutex mutex_;
  uint64_t complete_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<PageRange> queued_blocks_ ABSL_GUARDED_BY(mutex_);
  // More threads would only queue for the clone's mmap lock, and keep UFFDIO_COPY from it. The
  // thread outranks those that install: each block that waits for it takes 2 MiB of new memory.
  WorkerPool worker_{"ff-blocks", /*max_thread_count=*/1, /*nice_offset=*/-8};
};

}  // namespace flockfork
