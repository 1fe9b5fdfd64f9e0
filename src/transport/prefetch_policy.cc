#include "transport/prefetch_policy.h"

#include <algorithm>

#include "transport/bytes.h"

namespace flockfork {
namespace {

// Random faults on 0.1% of the pages put this many in only 0.2% of the chunks.
constexpr uint32_t kIsolatedFaultThreshold = 4;
constexpr uint64_t kNeighbourhoodRadius = 16;
// Read-ahead past the end of a scan is wasted, so it is a small share of the scan's length.
constexpr uint64_t kScanLengthPerReadAheadChunk = 48;
constexpr uint64_t kMaxReadAheadCount = 16;
constexpr uint64_t kMinScanLength = 2;

}  // namespace

PrefetchPolicy::PrefetchPolicy(uint64_t page_count)
    : faulted_pages_(page_count), chunks_(DivideRoundingUp(page_count, kChunkPageCount)) {}

std::vector<uint64_t> PrefetchPolicy::HandleFault(PageIndex page) {
  if (!faulted_pages_.Insert(page)) return {};
  const uint64_t chunk_index = page / kChunkPageCount;
  if (++chunks_[chunk_index].fault_count < GetFaultThreshold(chunk_index)) return {};

  std::vector<uint64_t> selected_indices;
  const uint64_t end_index =
      std::min<uint64_t>(chunk_index + 1 + GetReadAheadCount(chunk_index), chunks_.size());
  for (uint64_t index = chunk_index; index < end_index; ++index) {
    if (!chunks_[index].is_selected) selected_indices.push_back(index);
    chunks_[index].is_selected = true;
  }
  return selected_indices;
}

// The more of its neighbours have been selected, the less evidence a chunk needs of its own.
uint32_t PrefetchPolicy::GetFaultThreshold(uint64_t chunk_index) const {
  const uint64_t begin = chunk_index - std::min(chunk_index, kNeighbourhoodRadius);
  const uint64_t end = std::min<uint64_t>(chunk_index + kNeighbourhoodRadius + 1, chunks_.size());
  uint64_t selected_count = 0;
  for (uint64_t index = begin; index < end; ++index) {
    if (chunks_[index].is_selected) ++selected_count;
  }
  // A one-sided neighbourhood, as at the edge of a scanned region, stays below this count.
  if (selected_count > kNeighbourhoodRadius + 3) return 1;
  if (selected_count >= kNeighbourhoodRadius / 2) return kIsolatedFaultThreshold - 1;
  return kIsolatedFaultThreshold;
}

uint64_t PrefetchPolicy::GetReadAheadCount(uint64_t chunk_index) const {
  const uint64_t max_length =
      std::min(chunk_index, kMaxReadAheadCount * kScanLengthPerReadAheadChunk);
  uint64_t scan_length = 0;
  while (scan_length < max_length && chunks_[chunk_index - scan_length - 1].is_selected) {
    ++scan_length;
  }
  if (scan_length < kMinScanLength) return 0;
  return std::max<uint64_t>(1, scan_length / kScanLengthPerReadAheadChunk);
}

}  // namespace flockfork
