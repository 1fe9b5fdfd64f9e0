#include "cluster/resources/memory_shares.h"

#include <algorithm>
#include <vector>

namespace flockfork {

uint64_t ComputeMemoryShare(uint64_t capacity_bytes, std::span<const MemoryDemand> other_clones) {
  uint64_t remaining_bytes = capacity_bytes;
  std::vector<uint64_t> unstated_sizes;
  for (const MemoryDemand& clone : other_clones) {
    if (clone.is_stated) {
      remaining_bytes -= std::min(remaining_bytes, clone.used_bytes);
    } else {
      unstated_sizes.push_back(clone.used_bytes);
    }
  }
  std::ranges::sort(unstated_sizes);
  uint64_t sharer_count = unstated_sizes.size() + 1;
  for (const uint64_t size_bytes : unstated_sizes) {
    if (size_bytes > remaining_bytes / sharer_count) break;
    remaining_bytes -= size_bytes;
    --sharer_count;
  }
  return std::max(remaining_bytes / sharer_count, kMinMemoryShareBytes);
}

}  // namespace flockfork
