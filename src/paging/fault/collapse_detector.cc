#include "paging/fault/collapse_detector.h"

#include <absl/strings/str_format.h>

#include <utility>

namespace flockfork {
namespace {

// Faults wait during a check.
constexpr size_t kMaxBlockCount = 2048;

}  // namespace

absl::Status CollapseDetector::CheckBlocks(const RegionTable& regions) {
  if (image_.GetMappedExtents().GetPages().GetSize() == 0) return absl::OkStatus();
  const uint64_t start = std::exchange(next_address_, 0);
  size_t block_count = 0;
  for (const Region& region : regions.FindByAddress({start, kUserAddressLimit - start})) {
    for (uint64_t address = region.range.address; address < region.range.GetEnd();
         address = RoundUp(address + 1, kHugePageSize)) {
      if (++block_count > kMaxBlockCount) {
        next_address_ = address;
        return absl::OkStatus();
      }
      if (!IsExposed(region.ClipToAddresses({RoundDown(address, kHugePageSize), kHugePageSize}))) {
        continue;
      }
      return absl::AbortedError(absl::StrFormat(
          "another process applied MADV_COLLAPSE to unfetched or discarded pages at address %#x",
          address));
    }
  }
  return absl::OkStatus();
}

void CollapseDetector::HandleMove(AddressRange destination) {
  discarded_block_addresses_.erase(
      discarded_block_addresses_.lower_bound(RoundDown(destination.address, kHugePageSize)),
      discarded_block_addresses_.lower_bound(destination.GetEnd()));
}

bool CollapseDetector::IsExposed(const Region& part) {
  const uint64_t address = part.range.address;
  if (part.HasImagePages()) {
    // The pager collapses a block as soon as it is complete, so that is tested again afterwards.
    return image_.GetMappedExtents().GetPages().Contains(part.first_page) &&
           !image_.AreInFile(part.GetPages()) &&
           userfaultfd_.ProbeHugePage(address).value_or(false) &&
           !image_.AreInFile(part.GetPages());
  }
  const uint64_t block_address = RoundDown(address, kHugePageSize);
  const std::optional<bool> is_huge = userfaultfd_.ProbeHugePage(address);
  if (!is_huge.has_value()) return false;
  if (!*is_huge) discarded_block_addresses_.insert(block_address);
  // The request fails for anonymous memory, whose huge pages have the right bytes.
  return *is_huge && discarded_block_addresses_.contains(block_address) &&
         userfaultfd_.MapImagePages({address, kPageSize}).outcome == Userfaultfd::Outcome::kDone;
}

}  // namespace flockfork
