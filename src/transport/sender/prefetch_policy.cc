#include "transport/sender/prefetch_policy.h"

#include <algorithm>
#include <utility>

#include "transport/wire/bytes.h"

namespace flockfork {
namespace {

// Random faults on 0.1% of the pages put this many in only 0.2% of the blocks.
constexpr uint32_t kBlockFaultThreshold = 4;
// A region is dense at one fault for each block, which is twice the density of such faults. One
// busy block says little about its region, so only its first faults count.
constexpr uint64_t kRegionBlockCount = 16;
constexpr uint16_t kMaxCountedFaults = 2;
constexpr uint64_t kRegionSelectionRadius = 4;
// Read-ahead past the end of a scan is wasted, so it is a small share of the scan's length.
constexpr uint64_t kScanLengthPerReadAheadBlock = 48;
constexpr uint64_t kMaxReadAheadCount = 16;
constexpr uint64_t kMinScanLength = 2;

}  // namespace

PrefetchPolicy::PrefetchPolicy(uint64_t page_count)
    : faulted_pages_(page_count), blocks_(DivideRoundingUp(page_count, kBlockPageCount)) {}

std::vector<uint64_t> PrefetchPolicy::HandleFault(PageIndex page) {
  if (!faulted_pages_.Insert(page)) return {};
  const uint64_t block_index = page / kBlockPageCount;
  // Evidence on both sides keeps the selection from crossing the edge of a scanned region.
  const bool is_in_dense_region = block_index >= kRegionBlockCount &&
                                  block_index + kRegionBlockCount < blocks_.size() &&
                                  IsDense(block_index - kRegionBlockCount, block_index) &&
                                  IsDense(block_index + 1, block_index + 1 + kRegionBlockCount);
  if (++blocks_[block_index].fault_count < kBlockFaultThreshold && !is_in_dense_region) return {};

  const uint64_t radius = is_in_dense_region ? kRegionSelectionRadius : 0;
  const uint64_t end_index = std::min<uint64_t>(
      block_index + 1 + std::max(radius, GetReadAheadCount(block_index)), blocks_.size());
  std::vector<uint64_t> selected_indices;
  for (uint64_t index = block_index - radius; index < end_index; ++index) {
    if (!std::exchange(blocks_[index].is_selected, true)) selected_indices.push_back(index);
  }
  return selected_indices;
}

bool PrefetchPolicy::IsDense(uint64_t begin_index, uint64_t end_index) const {
  uint64_t fault_count = 0;
  for (uint64_t index = begin_index; index < end_index; ++index) {
    const Block& block = blocks_[index];
    fault_count +=
        block.is_selected ? kMaxCountedFaults : std::min(block.fault_count, kMaxCountedFaults);
  }
  return fault_count >= end_index - begin_index;
}

uint64_t PrefetchPolicy::GetReadAheadCount(uint64_t block_index) const {
  const uint64_t max_length =
      std::min(block_index, kMaxReadAheadCount * kScanLengthPerReadAheadBlock);
  uint64_t scan_length = 0;
  while (scan_length < max_length && blocks_[block_index - scan_length - 1].is_selected) {
    ++scan_length;
  }
  if (scan_length < kMinScanLength) return 0;
  return std::max<uint64_t>(1, scan_length / kScanLengthPerReadAheadBlock);
}

}  // namespace flockfork
