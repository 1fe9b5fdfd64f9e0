#include "paging/page_cache.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "paging/cache_index.h"

namespace flockfork {
namespace {

// A generation's first pages include those for which ff_fork waits. They go to small pages, because
// clearing a huge one can block a worker for milliseconds.
constexpr uint64_t kMaxSmallPageCount = 4096;

}  // namespace

// Shared, so that a reader can copy from a chunk while it is evicted.
struct PageCache::Chunk {
  std::byte* GetPage(uint64_t slot) const {
    return memory.get() + slot % kPagesPerHugePage * kPageSize;
  }

  // Exactly one of these is set. The first replaces the second, under the cache's mutex.
  HugePage memory;
  std::shared_ptr<SharedPages> shared_pages;
  Partition* partition = nullptr;
  CacheIndex::Slot first_slot = 0;
  uint32_t page_count = 0;
  std::optional<std::list<Chunk*>::iterator> lru_position;  // Set if the chunk is evictable.
};

struct PageCache::Partition {
  const std::shared_ptr<Chunk>& GetChunk(CacheIndex::Slot slot) const {
    return chunks[slot / kPagesPerHugePage];
  }
  uint64_t GetSizeBytes() const { return (chunks.size() - free_indexes.size()) * kHugePageSize; }

  bool is_private = false;
  CacheIndex index;
  std::vector<std::shared_ptr<Chunk>> chunks;
  std::vector<std::weak_ptr<Chunk>> unfilled_chunks;  // Evictable, and left by closed handles.
  std::vector<size_t> free_indexes;                   // Of the null elements of `chunks`.
};

PageCache::Handle::Handle(PageCache& cache, std::shared_ptr<Partition> partition)
    : cache_(cache), partition_(std::move(partition)) {}

PageCache::Handle::~Handle() {
  if (partition_->is_private) ClearPartition();
  CopySharedPages();
  const absl::MutexLock lock(&cache_.mutex_);
  for (const auto& chunk : open_chunks_) {
    partition_->unfilled_chunks.push_back(chunk);
    cache_.MakeEvictable(*chunk);
  }
}

void PageCache::Handle::Insert(std::span<const std::byte> pages,
                               std::span<const PageDigest> digests, Retention retention) {
  const absl::MutexLock lock(&cache_.mutex_);
  std::vector<size_t> new_indexes;
  for (size_t index = 0; index < digests.size(); ++index) {
    if (!FindIntact(digests[index], &pages[index * kPageSize])) {
      new_indexes.push_back(index);
    }
  }
  for (std::span<size_t> remainder = new_indexes; !remainder.empty();) {
    const std::shared_ptr<Chunk> chunk = TakeOpenChunk(retention);
    if (chunk == nullptr) return;
    const auto part =
        remainder.first(std::min<size_t>(remainder.size(), kPagesPerHugePage - chunk->page_count));
    remainder = remainder.subspan(part.size());

    cache_.mutex_.Unlock();
    for (size_t slot = chunk->page_count; const size_t index : part) {
      std::memcpy(chunk->GetPage(slot++), &pages[index * kPageSize], kPageSize);
    }
    cache_.mutex_.Lock();

    copied_page_count_ += part.size();
    for (const size_t index : part) {
      partition_->index.Assign(digests[index], chunk->first_slot + chunk->page_count++);
    }
    if (chunk->page_count < kPagesPerHugePage) {
      open_chunks_.push_back(chunk);
    } else {
      cache_.MakeEvictable(*chunk);
    }
  }
}

std::weak_ptr<SharedPages> PageCache::Handle::InsertShared(UniqueFd socket,
                                                           std::span<const PageDigest> digests,
                                                           Retention retention) {
  // The kernel assigns the lowest free number, so this leaves half of the descriptors to others.
  const bool are_descriptors_scarce = socket.Get() >= getdtablesize() / 2;
  const auto pages = std::make_shared<SharedPages>(std::move(socket));
  absl::ReleasableMutexLock lock(&cache_.mutex_);
  const std::shared_ptr<Chunk> chunk = AddChunk({.shared_pages = pages}, retention);
  if (chunk == nullptr) return {};
  for (const PageDigest& digest : digests) partition_->index.Prefetch(digest);
  for (const PageDigest& digest : digests) {
    partition_->index.Assign(digest, chunk->first_slot + chunk->page_count++);
  }
  cache_.MakeEvictable(*chunk);
  cache_.counters_.shared_pages += digests.size();
  if (are_descriptors_scarce) {
    lock.Release();
    cache_.CopySharedChunk(chunk);
  } else {
    shared_chunks_.push_back(chunk);
  }
  return pages;
}

void PageCache::Handle::CopySharedPages() {
  const absl::MutexLock lock(&cache_.mutex_);
  for (std::weak_ptr<Chunk>& chunk : std::exchange(shared_chunks_, {})) {
    cache_.copy_worker_.SubmitFunction(
        [&cache = cache_, chunk = std::move(chunk)] { cache.CopySharedChunk(chunk); },
        /*is_urgent=*/false);
  }
}

void PageCache::Handle::Read(std::span<const PageDigest> digests, std::span<std::byte> pages,
                             std::span<bool> is_found) {
  // Consecutive pages of one chunk. It keeps them valid after the lock is released.
  struct Run {
    std::shared_ptr<Chunk> chunk;
    std::shared_ptr<SharedPages> shared_pages;
    CacheIndex::Slot first_slot;
    size_t first_index;
    size_t page_count;
  };
  std::vector<Run> runs;
  absl::ReleasableMutexLock lock(&cache_.mutex_);
  for (const PageDigest& digest : digests) partition_->index.Prefetch(digest);
  for (size_t index = 0; index < digests.size(); ++index) {
    const std::optional<CacheIndex::Slot> slot = partition_->index.Find(digests[index]);
    if (!slot.has_value()) continue;
    const std::shared_ptr<Chunk>& chunk = partition_->GetChunk(*slot);
    if (runs.empty() || runs.back().chunk != chunk ||
        runs.back().first_slot + runs.back().page_count != *slot ||
        runs.back().first_index + runs.back().page_count != index) {
      runs.push_back({chunk, chunk->shared_pages, *slot, index, /*page_count=*/0});
      cache_.MarkUsed(*chunk);
    }
    ++runs.back().page_count;
  }
  lock.Release();

  std::ranges::fill(is_found, false);
  for (const Run& run : runs) {
    const auto bytes = pages.subspan(run.first_index * kPageSize, run.page_count * kPageSize);
    if (run.shared_pages == nullptr) {
      std::memcpy(bytes.data(), run.chunk->GetPage(run.first_slot), bytes.size());
    } else if (!run.shared_pages->ReadBytes((run.first_slot - run.chunk->first_slot) * kPageSize,
                                            bytes)) {
      continue;
    }
    std::ranges::fill(is_found.subspan(run.first_index, run.page_count), true);
  }
}

void PageCache::Handle::ClearPartition() {
  // Destroyed after the lock is released, because freeing gigabytes takes milliseconds.
  std::vector<std::shared_ptr<Chunk>> chunks;
  const absl::MutexLock lock(&cache_.mutex_);
  open_chunks_.clear();
  chunks = std::exchange(partition_->chunks, {});
  for (const auto& chunk : chunks) {
    if (chunk == nullptr) continue;
    if (chunk->lru_position.has_value()) cache_.evictable_chunks_.erase(*chunk->lru_position);
    --cache_.chunk_count_;
  }
}

bool PageCache::Handle::IsEmpty() const {
  const absl::MutexLock lock(&cache_.mutex_);
  return partition_->GetSizeBytes() == 0;
}

bool PageCache::Handle::FindIntact(const PageDigest& digest, const std::byte* page) {
  const std::optional<CacheIndex::Slot> slot = partition_->index.Find(digest);
  if (!slot.has_value()) return false;
  Chunk& chunk = *partition_->GetChunk(*slot);
  cache_.MarkUsed(chunk);
  return chunk.memory != nullptr && std::memcmp(chunk.GetPage(*slot), page, kPageSize) == 0;
}

std::shared_ptr<PageCache::Chunk> PageCache::Handle::TakeOpenChunk(Retention retention) {
  if (!open_chunks_.empty()) {
    std::shared_ptr<Chunk> chunk = std::move(open_chunks_.back());
    open_chunks_.pop_back();
    return chunk;
  }
  for (auto& chunks = partition_->unfilled_chunks; !chunks.empty();) {
    std::shared_ptr<Chunk> chunk = chunks.back().lock();
    chunks.pop_back();
    if (chunk == nullptr || !chunk->lru_position.has_value()) continue;
    cache_.evictable_chunks_.erase(*std::exchange(chunk->lru_position, std::nullopt));
    return chunk;
  }
  const bool is_early = copied_page_count_ < kMaxSmallPageCount;
  HugePage memory = (is_early ? cache_.small_page_allocator_ : cache_.allocator_).Allocate();
  return memory == nullptr ? nullptr : AddChunk({.memory = std::move(memory)}, retention);
}

std::shared_ptr<PageCache::Chunk> PageCache::Handle::AddChunk(Chunk content, Retention retention) {
  const uint64_t evictable_bytes =
      retention == Retention::kIfSpace ? 0 : cache_.evictable_chunks_.size() * kHugePageSize;
  const uint64_t needed_bytes = (cache_.evictable_chunks_.size() + 1) * kHugePageSize;
  if (needed_bytes - evictable_bytes > cache_.limit_bytes_) return nullptr;
  auto chunk = std::make_shared<Chunk>(std::move(content));
  chunk->partition = partition_.get();
  if (partition_->free_indexes.empty()) {
    partition_->free_indexes.push_back(partition_->chunks.size());
    partition_->chunks.emplace_back();
  }
  const size_t chunk_index = partition_->free_indexes.back();
  partition_->free_indexes.pop_back();
  chunk->first_slot = chunk_index * kPagesPerHugePage;
  ++cache_.chunk_count_;
  return partition_->chunks[chunk_index] = chunk;
}

PageCache::PageCache(uint64_t limit_bytes, PagingCounters& counters)
    : counters_(counters), limit_bytes_(limit_bytes) {}

PageCache::~PageCache() = default;

std::unique_ptr<PageCache::Handle> PageCache::OpenHandle(std::optional<uid_t> owner_uid) {
  const absl::MutexLock lock(&mutex_);
  std::shared_ptr<Partition> private_partition;
  std::shared_ptr<Partition>& partition =
      owner_uid.has_value() ? user_partitions_[*owner_uid] : private_partition;
  if (partition == nullptr) {
    partition = std::make_shared<Partition>();
    partition->is_private = !owner_uid.has_value();
  }
  return std::make_unique<Handle>(*this, partition);
}

void PageCache::SetLimit(uint64_t limit_bytes) {
  const absl::MutexLock lock(&mutex_);
  limit_bytes_ = limit_bytes;
  EnforceLimit();
}

uint64_t PageCache::GetLimit() const {
  const absl::MutexLock lock(&mutex_);
  return limit_bytes_;
}

uint64_t PageCache::GetTotalBytes() const {
  const absl::MutexLock lock(&mutex_);
  return chunk_count_ * kHugePageSize;
}

void PageCache::CopySharedChunk(const std::weak_ptr<Chunk>& weak_chunk) {
  const std::shared_ptr<Chunk> chunk = weak_chunk.lock();
  HugePage memory = chunk != nullptr ? allocator_.Allocate() : nullptr;
  if (memory == nullptr) return;
  // Only this function changes the field, and it runs once for each chunk.
  std::shared_ptr<SharedPages> shared_pages = chunk->shared_pages;
  if (!shared_pages->ReadBytes(0, {memory.get(), chunk->page_count * kPageSize})) return;
  MarkReclaimable(memory);
  const absl::MutexLock lock(&mutex_);
  chunk->memory = std::move(memory);
  chunk->shared_pages.reset();
  counters_.late_cached_pages += chunk->page_count;
}

void PageCache::MarkUsed(Chunk& chunk) {
  if (chunk.lru_position.has_value()) {
    evictable_chunks_.splice(evictable_chunks_.end(), evictable_chunks_, *chunk.lru_position);
  }
}

void PageCache::MakeEvictable(Chunk& chunk) {
  if (chunk.memory != nullptr) MarkReclaimable(chunk.memory);
  chunk.lru_position = evictable_chunks_.insert(evictable_chunks_.end(), &chunk);
  EnforceLimit();
}

void PageCache::EnforceLimit() {
  while (evictable_chunks_.size() * kHugePageSize > limit_bytes_) EvictOldest();
}

void PageCache::EvictOldest() {
  Chunk& chunk = *evictable_chunks_.front();
  chunk.lru_position.reset();
  evictable_chunks_.pop_front();
  counters_.evicted_pages += chunk.page_count;
  Partition& partition = *chunk.partition;
  for (uint32_t offset = 0; offset < chunk.page_count; ++offset) {
    partition.index.Erase(chunk.first_slot + offset);
  }
  --chunk_count_;
  partition.free_indexes.push_back(chunk.first_slot / kPagesPerHugePage);
  partition.chunks[partition.free_indexes.back()].reset();
}

}  // namespace flockfork
