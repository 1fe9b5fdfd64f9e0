#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "paging/address_space.h"
#include "paging/clone_handle.h"
#include "paging/image_index.h"
#include "paging/page_set.h"
#include "paging/pager_context.h"
#include "transport/worker_pool.h"

namespace flockfork {

// Turns the complete 2 MiB blocks of a clone into huge pages, on a thread of its own. It follows
// delivery closely, so that arriving pages reuse the small pages that it frees. See
// journal/huge-pages.md. Thread-safe.
class HugePageCollapser {
 public:
  HugePageCollapser(const ImageIndex& image, AddressSpace& address_space, const CloneHandle& clone,
                    PagerContext& context);

  // Requires that the clone has ended or has been killed. Its huge pages become spare memory.
  ~HugePageCollapser();

  // Queues each dense block that overlaps `range` and is now complete, once.
  void HandleInstalledPages(PageRange range);

  // Starts on the queued blocks, unless the clone is still young and small. Call it periodically.
  void SubmitDueBlocks();

 private:
  void CollapseBlock(PageIndex first_page);

  // Returns false if another attempt can succeed.
  bool TryCollapse(PageIndex first_page);

  const ImageIndex& image_;
  AddressSpace& address_space_;
  const CloneHandle& clone_;
  PagerContext& context_;
  const TimePoint start_time_ = Clock::now();
  PageSet complete_blocks_;
  std::atomic<uint64_t> collapsed_count_ = 0;
  std::mutex mutex_;
  uint64_t complete_count_ = 0;
  std::vector<PageIndex> queued_blocks_;
  // More threads would only queue for the clone's mmap lock, and keep UFFDIO_COPY from it.
  WorkerPool worker_{"ff-collapse", /*max_thread_count=*/1};
};

}  // namespace flockfork
