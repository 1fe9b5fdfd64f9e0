#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <memory>
#include <vector>

#include "memory/anonymous_mapping.h"
#include "memory/page_source.h"
#include "paging/stored/image_file.h"

namespace flockfork {

// The pages of an image file. Returns only pages that match their digests, and DataLoss for a
// damaged one. Thread-safe.
//
// A replica is decompressed and hashed in whole chunks, whereas faults need single pages in random
// order. So each segment of the file stays in memory until it has yielded as many pages as it has.
// The kernel may reclaim that memory like page cache, which the digests then show. See
// journal/replica-pages.md.
class ImageFilePages final : public PageSource {
 public:
  static absl::StatusOr<std::shared_ptr<ImageFilePages>> Create(
      std::shared_ptr<const ImageFileReader> file);

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override;

  std::span<std::byte> GetMemoryForTesting() const { return memory_.GetBytes(); }

 private:
  struct Segment {
    absl::Mutex mutex;  // Also guards the segment's huge page in `memory_`.
    bool is_loaded ABSL_GUARDED_BY(mutex) = false;
    std::atomic<bool> is_loading = false;
    std::atomic<bool> was_requested = false;
    std::atomic<int64_t> unread_page_count = 0;
  };

  ImageFilePages(std::shared_ptr<const ImageFileReader> file, AnonymousMapping memory);

  absl::Status ReadRun(uint64_t block_index, uint64_t first_slot, std::span<std::byte> destination);
  // Returns whether the copy matches its digests.
  bool CopyRun(uint64_t block_index, uint64_t first_slot, std::span<std::byte> destination) const;
  void LoadNextSegment(uint64_t segment_index);
  absl::Status LoadSegment(Segment& segment) ABSL_EXCLUSIVE_LOCKS_REQUIRED(segment.mutex);
  void AdviseSegment(const Segment& segment, int advice) const;
  std::span<ImageFileBlock> GetBlocks() const;

  const std::shared_ptr<const ImageFileReader> file_;
  const AnonymousMapping memory_;
  std::vector<Segment> segments_;
};

}  // namespace flockfork
