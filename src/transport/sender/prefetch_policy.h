#pragma once

#include <cstdint>
#include <vector>

#include "base/page.h"
#include "memory/page_set.h"

namespace flockfork {

inline constexpr uint64_t kBlockPageCount = kPagesPerHugePage;

inline PageRange GetBlockRange(uint64_t block_index) {
  return {block_index * kBlockPageCount, kBlockPageCount};
}

// Selects 2 MiB blocks for prefetch from the combined faults of all receivers. A block is selected
// if its own fault density is high, if it lies within a dense region, or if it continues a
// sequential scan. See journal/page-prefetch.md.
class PrefetchPolicy {
 public:
  explicit PrefetchPolicy(uint64_t page_count);

  // Returns the indices of the blocks that this fault selects, each once in the policy's life.
  // `page` must be below `page_count`.
  std::vector<uint64_t> HandleFault(PageIndex page);

 private:
  struct Block {
    uint16_t fault_count = 0;  // Of distinct pages.
    bool is_selected = false;
  };

  // Whether the blocks from `begin_index` to `end_index` together have a high fault density.
  bool IsDense(uint64_t begin_index, uint64_t end_index) const;
  uint64_t GetReadAheadCount(uint64_t block_index) const;

  PageSet faulted_pages_;
  std::vector<Block> blocks_;
};

}  // namespace flockfork
