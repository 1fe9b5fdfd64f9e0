#include "checkpoint/memory/page_map.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <array>

#include "base/procfs.h"
#include "checkpoint/byte_source.h"

namespace flockfork {
namespace {

// From linux/fs.h of Linux 6.7: struct page_region and struct pm_scan_arg.
struct ScanRegion {
  uint64_t start, end, categories;
};
struct ScanArguments {
  uint64_t size = sizeof(ScanArguments);
  uint64_t flags, start, end, walk_end, regions, region_capacity, max_pages;
  uint64_t inverted_categories, required_categories, any_of_categories, returned_categories;
};
constexpr auto kPagemapScan = _IOWR('f', 16, ScanArguments);
constexpr uint64_t kPresentOrSwappedCategories = (1 << 3) | (1 << 4);
constexpr uint64_t kPresentOrSwappedBits = uint64_t{3} << 62;

void AppendRange(std::vector<AddressRange>& ranges, AddressRange range) {
  if (!ranges.empty() && ranges.back().GetEnd() == range.address) {
    ranges.back().size_bytes += range.size_bytes;
  } else {
    ranges.push_back(range);
  }
}

}  // namespace

absl::StatusOr<PageMap> PageMap::Open(pid_t pid) {
  FF_ASSIGN_OR_RETURN(UniqueFd file, OpenProcFile(pid, "pagemap", O_RDONLY));
  return PageMap(std::move(file));
}

absl::StatusOr<std::vector<AddressRange>> PageMap::FindPopulatedRanges(AddressRange range) const {
  std::vector<AddressRange> ranges;
  std::array<ScanRegion, 512> regions;
  for (uint64_t address = range.address; address < range.GetEnd();) {
    ScanArguments scan{.start = address,
                       .end = range.GetEnd(),
                       .regions = reinterpret_cast<uint64_t>(regions.data()),
                       .region_capacity = regions.size(),
                       .any_of_categories = kPresentOrSwappedCategories};
    const int region_count = ioctl(file_.Get(), kPagemapScan, &scan);
    if (region_count < 0 && (errno == ENOTTY || errno == EINVAL)) return ReadPopulatedRanges(range);
    if (region_count < 0) return MakeErrnoError("PAGEMAP_SCAN(address=%#x) failed", address);
    for (const ScanRegion& region : std::span(regions).first(region_count)) {
      AppendRange(ranges, {region.start, region.end - region.start});
    }
    address = scan.walk_end;
  }
  return ranges;
}

absl::StatusOr<std::vector<AddressRange>> PageMap::ReadPopulatedRanges(AddressRange range) const {
  std::vector<AddressRange> ranges;
  std::array<uint64_t, 4096> buffer;
  for (uint64_t address = range.address; address < range.GetEnd();) {
    const std::span entries(buffer.data(),
                            std::min(buffer.size(), (range.GetEnd() - address) / kPageSize));
    if (ReadAvailableBytes(file_.Get(), address / kPageSize * sizeof(uint64_t),
                           std::as_writable_bytes(entries)) != entries.size_bytes()) {
      return absl::UnavailableError(
          absl::StrFormat("reading the page map at address %#x failed", address));
    }
    // The entries of an untouched reservation are all equal, which memcmp finds fastest.
    if ((entries.front() & kPresentOrSwappedBits) == 0 &&
        std::equal(entries.begin() + 1, entries.end(), entries.begin())) {
      address += entries.size() * kPageSize;
      continue;
    }
    for (const uint64_t entry : entries) {
      if ((entry & kPresentOrSwappedBits) != 0) AppendRange(ranges, {address, kPageSize});
      address += kPageSize;
    }
  }
  return ranges;
}

}  // namespace flockfork
