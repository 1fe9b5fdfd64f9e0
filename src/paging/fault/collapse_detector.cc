#include "paging/fault/collapse_detector.h"

#include <absl/strings/str_format.h>

#include <utility>

#include "base/text_file.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// Faults wait during a check.
constexpr size_t kMaxBlockCount = 2048;

// A MADV_FREE that the kernel refuses raises the event too, and never takes effect.
constexpr Duration kConfirmationTimeout = 50ms;

}  // namespace

std::optional<uint64_t> HugeMappingCount::ReadOnce() {
  if (std::exchange(has_read_, true)) return count_;
  constexpr std::string_view kName = "\nthp_file_mapped ";
  const std::string text = ReadTextFile("/proc/vmstat").value_or("");
  const size_t offset = text.find(kName);
  if (offset != std::string::npos) count_ = ParseNumber(text.substr(offset + kName.size()));
  return count_;
}

absl::Status CollapseDetector::CheckBlocks(const RegionTable& regions) {
  return CheckBlocksFrom(next_address_, kMaxBlockCount, regions);
}

absl::Status CollapseDetector::CheckAllBlocks(const RegionTable& regions, HugeMappingCount& count) {
  if (image_.GetMappedExtents().GetPages().GetSize() == 0) return absl::OkStatus();
  const std::optional<uint64_t> mapping_count = count.ReadOnce();
  if (mapping_count.has_value() && mapping_count == checked_mapping_count_) return absl::OkStatus();
  uint64_t next_address = 0;
  FF_RETURN_IF_ERROR(CheckBlocksFrom(next_address, SIZE_MAX, regions));
  checked_mapping_count_ = mapping_count;
  return absl::OkStatus();
}

absl::Status CollapseDetector::CheckBlocksFrom(uint64_t& next_address, size_t max_block_count,
                                               const RegionTable& regions) {
  if (image_.GetMappedExtents().GetPages().GetSize() == 0) return absl::OkStatus();
  const uint64_t start = std::exchange(next_address, 0);
  size_t block_count = 0;
  for (const Region& region : regions.FindByAddress({start, kUserAddressLimit - start})) {
    for (uint64_t address = region.range.address; address < region.range.GetEnd();
         address = RoundUp(address + 1, kHugePageSize)) {
      if (++block_count > max_block_count) {
        next_address = address;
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

void CollapseDetector::HandleDiscard(AddressRange range, TimePoint now) {
  for (uint64_t address = RoundDown(range.address, kHugePageSize); address < range.GetEnd();
       address += kHugePageSize) {
    confirmation_deadlines_[address] = now + kConfirmationTimeout;
  }
}

bool CollapseDetector::ConfirmDiscards(TimePoint now) {
  std::erase_if(confirmation_deadlines_, [&](const auto& entry) {
    const bool has_taken_effect = !userfaultfd_.ProbeHugePage(entry.first).value_or(true);
    if (has_taken_effect) discarded_block_addresses_.insert(entry.first);
    return has_taken_effect || now >= entry.second;
  });
  return confirmation_deadlines_.empty();
}

bool CollapseDetector::IsExposed(const Region& part) {
  const uint64_t address = part.range.address;
  if (part.HasImagePages()) {
    // A huge page exposes nothing once its block is complete, so that is tested again afterwards.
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
