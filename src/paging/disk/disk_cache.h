#pragma once

#include <list>

#include "base/step_thread.h"
#include "paging/counters.h"
#include "paging/disk/cached_image_file.h"
#include "paging/generation.h"
#include "paging/resident_image.h"

namespace flockfork {

// One host's copies of the images of detached parents. A thread writes their pages as they arrive,
// so no fork waits for a write. Thread-safe.
class DiskCache {
 public:
  // Reads the header of each file in the cache's directory.
  DiskCache(const PagerOptions& options, PagingCounters& counters);

  // Returns the file that gets the pages of `image`, or null unless the image may be on a disk.
  std::shared_ptr<CachedImageFile> OpenFile(const GenerationConfig& config,
                                            const std::shared_ptr<const HostImage>& image);
  // Reports that such an image has new pages, of which `memory_page_count` are not of served files.
  void RequestWrite(uint64_t memory_page_count) {
    arrived_page_count_ += memory_page_count;
    thread_.RequestStep();
  }

  void RemoveImage(const std::string& image_id);
  std::vector<ResidentImage> ListImages() const;

 private:
  struct Entry {
    std::shared_ptr<CachedImageFile> file;
    std::weak_ptr<const HostImage> image;
    bool is_newly_used = false;
  };

  std::shared_ptr<CachedImageFile> GetOldestFile() const;
  void RemoveFile(const std::shared_ptr<CachedImageFile>& file);
  uint64_t GetUsedBytes() const;
  uint64_t ReadAvailableBytes() const;

  // These run on `thread_`.
  TimePoint RunStep();
  // Whether so many pages are arriving that writes would slow their transfer.
  bool IsInLargeTransfer();
  // Returns the number of pages that it has written.
  uint64_t WriteNewPages(const Entry& entry);
  // Deletes older files until `file` may grow by a block. Returns false if that is not enough.
  bool MakeRoom(const CachedImageFile& file);

  const PagerOptions& options_;
  PagingCounters& counters_;
  mutable absl::Mutex mutex_;
  std::list<Entry> entries_ ABSL_GUARDED_BY(mutex_);  // The most recently used first.
  std::atomic<uint64_t> arrived_page_count_ = 0;      // Since the last check of the transfer.

  // Only `thread_` uses these.
  uint64_t transfer_page_count_ = 0;
  TimePoint next_transfer_check_time_;
  std::vector<std::shared_ptr<CachedImageFile>> unflushed_files_;
  uint64_t unflushed_bytes_ = 0;
  TimePoint last_write_time_;

  StepThread thread_{"ff-disk-cache", [this] { return RunStep(); }};
};

}  // namespace flockfork
