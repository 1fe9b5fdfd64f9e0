#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/mutex.h>
#include <sys/types.h>

#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "paging/counters.h"
#include "paging/huge_page_allocator.h"
#include "paging/shared_pages.h"
#include "transport/page_digest.h"
#include "transport/runtime/worker_pool.h"

namespace flockfork {

// One host's unmodified pages, addressed by digest. Thread-safe.
//
// Pages are appended to 2 MiB chunks, which are the unit of LRU eviction. The kernel may
// also reclaim an evictable chunk at any time (MADV_FREE), after which it reads as zeros, and a
// clone can write to a chunk that it shares. What Read returns is therefore only a candidate, which
// the caller must verify in its own buffer.
class PageCache {
 private:
  struct Chunk;
  struct Partition;

 public:
  enum class Retention {
    kEvictOthers,  // Cached, at the cost of the least recently used pages.
    kIfSpace,      // Cached only if nothing has to be evicted.
  };

  // One generation's access to a partition of the cache. Thread-safe.
  class Handle {
   public:
    Handle(PageCache& cache, std::shared_ptr<Partition> partition);
    Handle(const Handle&) = delete;
    ~Handle();  // Calls CopySharedPages.

    // Stores `pages`, which must match `digests`. A damaged entry with the same digest is replaced.
    void Insert(std::span<const std::byte> pages, std::span<const PageDigest> digests,
                Retention retention);

    // Stores a result of SplicePages as one chunk, without a copy. The returned pointer expires
    // when the chunk is evicted or copied.
    std::weak_ptr<SharedPages> InsertShared(UniqueFd socket, std::span<const PageDigest> digests,
                                            Retention retention);

    // Replaces this handle's shared chunks with copies that the kernel can reclaim, in the
    // background. If nothing else holds their pages, each copy reuses the previous chunk's memory.
    void CopySharedPages();

    // Copies the candidate for each digest to its page of `pages`, and sets all of `is_found`.
    void Read(std::span<const PageDigest> digests, std::span<std::byte> pages,
              std::span<bool> is_found);

    bool IsEmpty() const;

   private:
    void ClearPartition();
    bool FindIntact(const PageDigest& digest, const std::byte* page)
        ABSL_EXCLUSIVE_LOCKS_REQUIRED(cache_.mutex_);
    std::shared_ptr<Chunk> TakeOpenChunk(Retention retention)
        ABSL_EXCLUSIVE_LOCKS_REQUIRED(cache_.mutex_);
    // Returns null if there is no room.
    std::shared_ptr<Chunk> AddChunk(Chunk content, Retention retention)
        ABSL_EXCLUSIVE_LOCKS_REQUIRED(cache_.mutex_);

    PageCache& cache_;
    std::shared_ptr<Partition> partition_;
    // A writer takes a chunk out of the list, so that page faults on
    // new chunks run in parallel.
    std::vector<std::shared_ptr<Chunk>> open_chunks_ ABSL_GUARDED_BY(cache_.mutex_);
    std::vector<std::weak_ptr<Chunk>> shared_chunks_ ABSL_GUARDED_BY(cache_.mutex_);
    uint64_t copied_page_count_ ABSL_GUARDED_BY(cache_.mutex_) = 0;
  };

  PageCache(uint64_t limit_bytes, PagingCounters& counters);
  ~PageCache();

  // Opens the partition of `owner_uid`, which outlives the handle, or without one a partition that
  // only this handle sees. Partitions never share pages.
  std::unique_ptr<Handle> OpenHandle(std::optional<uid_t> owner_uid);

  // Limits the evictable chunks, and evicts at once.
  void SetLimit(uint64_t limit_bytes);
  uint64_t GetLimit() const;

  uint64_t GetTotalBytes() const;

  // Runs `function` in the background, once the copies that have been started are finished.
  void RunAfterCopies(absl::AnyInvocable<void()> function) {
    copy_worker_.SubmitFunction(std::move(function), /*is_urgent=*/false);
  }

 private:
  void CopySharedChunk(const std::weak_ptr<Chunk>& weak_chunk);

  void MarkUsed(Chunk& chunk) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void MakeEvictable(Chunk& chunk) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void EnforceLimit() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void EvictOldest() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  PagingCounters& counters_;
  HugePageAllocator allocator_;
  HugePageAllocator small_page_allocator_{PageSize::kSmall};
  mutable absl::Mutex mutex_;
  uint64_t limit_bytes_ ABSL_GUARDED_BY(mutex_);
  uint64_t chunk_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::list<Chunk*> evictable_chunks_ ABSL_GUARDED_BY(mutex_);  // Least recently used first.
  absl::flat_hash_map<uid_t, std::shared_ptr<Partition>> user_partitions_ ABSL_GUARDED_BY(mutex_);
  WorkerPool copy_worker_{"ff-page-cache", /*max_thread_count=*/1};
};

}  // namespace flockfork
