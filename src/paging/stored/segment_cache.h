#pragma once

#include <absl/functional/function_ref.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "memory/anonymous_mapping.h"
#include "paging/stored/image_file.h"
#include "transport/runtime/worker_pool.h"

namespace flockfork {

// The memory that the segment caches of one host share. Thread-safe.
struct SegmentBudget {
  std::function<uint64_t()> get_limit_bytes = [] { return UINT64_MAX; };
  std::atomic<uint64_t> used_bytes = 0;
};

// The blocks of an image file in memory, in segments of one huge page. Thread-safe.
//
// A replica is decompressed in whole chunks, whereas faults need single pages in random order. So a
// segment stays until the last transfer has ended, or the budget is exceeded. The kernel may
// reclaim it like page cache, and it then reads as zeros: a caller must verify what it has copied.
// See journal/replica-pages.md.
class SegmentCache {
 public:
  static constexpr uint64_t kBlocksPerSegment = kHugePageSize / sizeof(ImageFileBlock);
  // The segments that were loaded first are never evicted. Every launch starts with their pages.
  static constexpr size_t kRetainedSegmentCount = 16;
  // A transfer keeps this many whatever the budget, so that read-ahead is not lost.
  static constexpr size_t kMinSegmentCount = 2 * kRetainedSegmentCount;

  using BlockVisitor = absl::FunctionRef<void(const ImageFileBlock&)>;

  // `memory` has the size of the blocks of `file`.
  SegmentCache(std::shared_ptr<const ImageFileReader> file, AnonymousMapping memory,
               std::shared_ptr<SegmentBudget> budget);
  ~SegmentCache();

  void ChangeTransferCount(int difference);
  // Starts to load the segments of the blocks [first_index, end_index) in the background.
  void PrefetchBlocks(uint64_t first_index, uint64_t end_index);

  // Loads the block on this thread if it is absent, and returns how long it has waited for that.
  // With `is_reload`, reads it again with all checks, and the kernel reclaims none of it meanwhile.
  absl::StatusOr<Duration> VisitBlock(uint64_t block_index, BlockVisitor visit, bool is_reload);

  std::span<std::byte> GetMemoryForTesting() const { return memory_.GetBytes(); }

 private:
  struct Segment {
    absl::Mutex mutex;  // Guards no data member, but the segment's huge page in `memory_`.
    std::atomic<bool> is_loaded = false;  // Changes only under `mutex`.
    // These two are cleared when the last transfer ends.
    std::atomic<bool> was_visited = false;
    std::atomic<bool> was_prefetched = false;
  };

  absl::Status LoadAndVisitBlock(uint64_t block_index, bool is_reload, BlockVisitor visit);
  void ReadAhead(uint64_t segment_index);
  void PrefetchSegment(uint64_t segment_index);
  void EvictSegments();
  void AdviseSegment(uint64_t segment_index, int advice) const;
  std::span<ImageFileBlock> GetBlocks() const;

  const std::shared_ptr<const ImageFileReader> file_;
  const AnonymousMapping memory_;
  const std::shared_ptr<SegmentBudget> budget_;
  std::vector<Segment> segments_;
  std::atomic<int> transfer_count_ = 0;
  std::atomic<uint64_t> visited_segment_count_ = 0;
  absl::Mutex mutex_;                                            // Taken after a segment's mutex.
  std::deque<uint64_t> loaded_indices_ ABSL_GUARDED_BY(mutex_);  // Oldest first.
  std::unique_ptr<WorkerPool> workers_;
};

}  // namespace flockfork
