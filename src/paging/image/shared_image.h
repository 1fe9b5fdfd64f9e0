#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/mutex.h>

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "paging/pager_context.h"
#include "transport/runtime/worker_pool.h"

namespace flockfork {

// What the open generations of one HostImage share: the memory of its blocks, the eviction of
// served files, and the loading from the disk cache. Thread-safe.
//
// Pages of memory stay until the image is closed. Served files can exceed the host's memory, so
// their oldest blocks are evicted, unless a standby must keep them.
class SharedImage {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // `range` has new pages.
    virtual void DeliverPages(PageRange range) = 0;
    // The disk cache's copy of the absent pages of `range` is damaged.
    virtual void RefetchPages(PageRange range) = 0;
  };

  // Starts to load all memory pages of `disk_file`, which can be null.
  SharedImage(std::shared_ptr<HostImage> image, std::shared_ptr<CachedImageFile> disk_file,
              PagerContext& context);

  void AddListener(Listener& listener);
  void RemoveListener(Listener& listener);

  // A writer of `range` calls the first before it writes to the HostImage, and the second after.
  void PrepareBlocks(PageRange range);
  void PublishPages(PageRange range);

  void ChangeStandbyCount(int difference);
  // The mark is never cleared: a page can be forgotten while the transport still writes it.
  bool WasEvicted(PageIndex page) const { return evicted_pages_.Contains(page); }

  // Returns the pages that need no fetch: those in memory or on the disk.
  PageSet GetLocalPages() const;
  bool IsOnDisk(PageIndex page) const {
    return disk_file_ != nullptr && disk_file_->GetPages().Contains(page);
  }
  // Both read those pages of `range` that are only on the disk. The first does not wait.
  void RequestDiskPages(PageRange range);
  void LoadDiskPages(PageRange range);

 private:
  void PrepareNextBlocks(PageRange block);
  void PrepareBlock(PageRange block);
  void EvictServedBlocks(PageRange new_block, bool has_room);
  void StartDiskSweep();
  void LoadDiskBlock(uint64_t block_index);

  const std::shared_ptr<HostImage> image_;
  const std::shared_ptr<CachedImageFile> disk_file_;
  PagerContext& context_;
  const uint64_t page_count_ = image_->GetIndex().GetAllPages().page_count;
  // These three hold the first pages of blocks.
  PageSet prepared_blocks_{page_count_};
  PageSet swept_blocks_{page_count_};
  PageSet expected_blocks_{page_count_};
  std::array<std::atomic<PageIndex>, 16> recent_block_ends_{};  // Of the last swept blocks.
  PageSet requested_disk_blocks_{page_count_ / ImageFileBlock::kSlotCount + 1};
  std::atomic<size_t> unloaded_block_count_ = 0;

  absl::Mutex eviction_mutex_;
  int standby_count_ ABSL_GUARDED_BY(eviction_mutex_) = 0;
  std::deque<PageRange> served_blocks_ ABSL_GUARDED_BY(eviction_mutex_);  // Oldest first.
  PageSet evicted_pages_{page_count_};

  absl::Mutex listener_mutex_;
  std::vector<Listener*> listeners_ ABSL_GUARDED_BY(listener_mutex_);

  WorkerPool preparation_pool_;
  WorkerPool disk_pool_;
};

// Gives all generations of a HostImage the same SharedImage. Thread-safe. Must outlive them.
class SharedImageTable {
 public:
  std::shared_ptr<SharedImage> AcquireImage(const std::shared_ptr<HostImage>& image,
                                            std::shared_ptr<CachedImageFile> disk_file,
                                            PagerContext& context);

 private:
  absl::Mutex mutex_;
  ConditionVariable image_destroyed_;
  absl::flat_hash_map<const HostImage*, std::weak_ptr<SharedImage>> images_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
