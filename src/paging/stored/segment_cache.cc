#include "paging/stored/segment_cache.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/machine.h"
#include "base/status.h"

namespace flockfork {
namespace {

// Read-ahead grows with the visited part of the file, so a program that reads little causes none.
constexpr uint64_t kVisitedSegmentsPerReadAheadSegment = 16;
constexpr uint64_t kMaxReadAheadSegmentCount = 8;
constexpr uint32_t kMaxThreadCount = 8;

}  // namespace

SegmentCache::SegmentCache(std::shared_ptr<const ImageFileReader> file, AnonymousMapping memory,
                           std::shared_ptr<SegmentBudget> budget)
    : file_(std::move(file)),
      memory_(std::move(memory)),
      budget_(std::move(budget)),
      segments_(memory_.GetBytes().size() / kHugePageSize),
      // The other cores are left to faults, which load on their own threads.
      workers_(std::make_unique<WorkerPool>(
          "ff-image-load", std::clamp(GetUsableCoreCount() / 2, 1U, kMaxThreadCount))) {}

SegmentCache::~SegmentCache() {
  workers_.reset();
  budget_->used_bytes -= loaded_indices_.size() * kHugePageSize;
}

void SegmentCache::ChangeTransferCount(int difference) {
  if ((transfer_count_ += difference) > 0) return;
  for (Segment& segment : segments_) segment.was_visited = segment.was_prefetched = false;
  visited_segment_count_ = 0;
  workers_->SubmitFunction([this] { EvictSegments(); }, /*is_urgent=*/true);
}

void SegmentCache::PrefetchBlocks(uint64_t first_index, uint64_t end_index) {
  for (uint64_t index = first_index; index < end_index; ++index) {
    PrefetchSegment(index / kBlocksPerSegment);
  }
}

absl::StatusOr<Duration> SegmentCache::VisitBlock(uint64_t block_index, BlockVisitor visit,
                                                  bool is_reload) {
  const uint64_t segment_index = block_index / kBlocksPerSegment;
  Segment& segment = segments_[segment_index];
  if (!segment.was_visited.exchange(true)) ReadAhead(segment_index);
  if (!is_reload && segment.is_loaded) {
    const absl::ReaderMutexLock lock(&segment.mutex);
    if (segment.is_loaded) {
      visit(GetBlocks()[block_index]);
      return Duration{};
    }
  }
  const TimePoint start_time = Clock::now();
  FF_RETURN_IF_ERROR(LoadAndVisitBlock(block_index, is_reload, visit));
  return Clock::now() - start_time;
}

absl::Status SegmentCache::LoadAndVisitBlock(uint64_t block_index, bool is_reload,
                                             BlockVisitor visit) {
  const uint64_t segment_index = block_index / kBlocksPerSegment;
  Segment& segment = segments_[segment_index];
  absl::ReleasableMutexLock lock(&segment.mutex);
  if (segment.is_loaded && !is_reload) {
    visit(GetBlocks()[block_index]);
    return absl::OkStatus();
  }
  const uint64_t first_index = segment_index * kBlocksPerSegment;
  std::span<ImageFileBlock> blocks = GetBlocks().subspan(first_index);
  blocks = blocks.first(std::min(blocks.size(), kBlocksPerSegment));
  if (is_reload || !file_->TryReadBlocksQuickly(first_index, blocks)) {
    if (absl::Status status = file_->ReadBlocks(first_index, blocks); !status.ok()) {
      // If it was loaded, it now looks reclaimed.
      AdviseSegment(segment_index, MADV_DONTNEED);
      return status;
    }
  }
  visit(GetBlocks()[block_index]);
  AdviseSegment(segment_index, MADV_FREE);
  if (!segment.is_loaded.exchange(true)) {
    const absl::MutexLock list_lock(&mutex_);
    loaded_indices_.push_back(segment_index);
    budget_->used_bytes += kHugePageSize;
  }
  lock.Release();
  EvictSegments();
  return absl::OkStatus();
}

void SegmentCache::ReadAhead(uint64_t segment_index) {
  const uint64_t count = std::min(++visited_segment_count_ / kVisitedSegmentsPerReadAheadSegment,
                                  kMaxReadAheadSegmentCount);
  const uint64_t end_index = std::min(segment_index + 1 + count, segments_.size());
  for (uint64_t index = segment_index + 1; index < end_index; ++index) PrefetchSegment(index);
}

void SegmentCache::PrefetchSegment(uint64_t segment_index) {
  if (segments_[segment_index].was_prefetched.exchange(true)) return;
  const auto load_segment = [this, segment_index] {
    if (transfer_count_ == 0 || segments_[segment_index].was_visited) return;
    // A read of the segment repeats the attempt, and reports the error.
    LoadAndVisitBlock(segment_index * kBlocksPerSegment, /*is_reload=*/false,
                      [](const ImageFileBlock& /*block*/) {})
        .IgnoreError();
  };
  workers_->SubmitFunction(load_segment, /*is_urgent=*/true);
}

void SegmentCache::EvictSegments() {
  const uint64_t limit_bytes = budget_->get_limit_bytes();
  while (true) {
    absl::ReleasableMutexLock lock(&mutex_);
    const bool is_idle = transfer_count_ == 0;
    if (loaded_indices_.size() <= (is_idle ? kRetainedSegmentCount : kMinSegmentCount) ||
        (!is_idle && budget_->used_bytes <= limit_bytes)) {
      return;
    }
    const uint64_t segment_index = loaded_indices_[kRetainedSegmentCount];
    loaded_indices_.erase(loaded_indices_.begin() + kRetainedSegmentCount);
    budget_->used_bytes -= kHugePageSize;
    lock.Release();
    Segment& segment = segments_[segment_index];
    const absl::MutexLock segment_lock(&segment.mutex);
    segment.is_loaded = false;
    AdviseSegment(segment_index, MADV_DONTNEED);
  }
}

void SegmentCache::AdviseSegment(uint64_t segment_index, int advice) const {
  madvise(&memory_.GetBytes()[segment_index * kHugePageSize], kHugePageSize, advice);
}

std::span<ImageFileBlock> SegmentCache::GetBlocks() const {
  return {reinterpret_cast<ImageFileBlock*>(memory_.GetBytes().data()),
          file_->GetGeometry().GetBlockCount()};
}

}  // namespace flockfork
