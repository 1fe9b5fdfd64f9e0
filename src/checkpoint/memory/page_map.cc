#include "checkpoint/memory/page_map.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>

#include "base/page.h"
#include "checkpoint/byte_source.h"
#include "system/procfs.h"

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
constexpr uint64_t kFileCategory = 1 << 2;
constexpr uint64_t kGuardCategory = 1 << 8;

bool IsPopulated(PageMapEntry entry, PageFilter filter) {
  return (entry.IsPresent() || entry.IsSwapped()) &&
         (filter == PageFilter::kAll || !entry.IsFilePage());
}

// `scan` has the categories. Returns Unimplemented if the kernel lacks one of them, or the request.
absl::StatusOr<std::vector<AddressRange>> ScanRanges(int fd, AddressRange range,
                                                     ScanArguments scan) {
  std::vector<AddressRange> ranges;
  std::array<ScanRegion, 512> regions;
  scan.regions = reinterpret_cast<uint64_t>(regions.data());
  scan.region_capacity = regions.size();
  scan.end = range.GetEnd();
  for (scan.start = range.address; scan.start < scan.end; scan.start = scan.walk_end) {
    const int region_count = ioctl(fd, kPagemapScan, &scan);
    if (region_count < 0 && (errno == ENOTTY || errno == EINVAL)) {
      return absl::UnimplementedError("PAGEMAP_SCAN");
    }
    if (region_count < 0) return MakeErrnoError("PAGEMAP_SCAN(address=%#x) failed", scan.start);
    for (const ScanRegion& region : std::span(regions).first(region_count)) {
      AppendRange(ranges, {region.start, region.end - region.start});
    }
  }
  return ranges;
}

}  // namespace

absl::StatusOr<PageMap> PageMap::Open(pid_t pid) {
  FF_ASSIGN_OR_RETURN(UniqueFd file, OpenProcFile(pid, "pagemap", O_RDONLY));
  return PageMap(std::move(file));
}

absl::StatusOr<std::vector<AddressRange>> PageMap::FindPopulatedRanges(AddressRange range,
                                                                       PageFilter filter) const {
  const uint64_t excluded_categories = filter == PageFilter::kAll ? 0 : kFileCategory;
  auto ranges = ScanRanges(file_.Get(), range,
                           {.inverted_categories = excluded_categories,
                            .required_categories = excluded_categories,
                            .any_of_categories = kPresentOrSwappedCategories});
  if (absl::IsUnimplemented(ranges.status())) return ReadPopulatedRanges(range, filter);
  return ranges;
}

absl::StatusOr<std::vector<AddressRange>> PageMap::FindGuardRanges() const {
  auto ranges =
      ScanRanges(file_.Get(), {0, kUserAddressLimit}, {.required_categories = kGuardCategory});
  if (absl::IsUnimplemented(ranges.status())) return std::vector<AddressRange>();
  return ranges;
}

absl::StatusOr<std::vector<AddressRange>> PageMap::ReadPopulatedRanges(AddressRange range,
                                                                       PageFilter filter) const {
  std::vector<AddressRange> ranges;
  std::array<PageMapEntry, 4096> buffer;
  for (uint64_t address = range.address; address < range.GetEnd();) {
    const std::span entries(buffer.data(),
                            std::min(buffer.size(), (range.GetEnd() - address) / kPageSize));
    FF_RETURN_IF_ERROR(ReadEntries(address, entries));
    // The entries of an untouched reservation are all equal, which memcmp finds fastest.
    if (!IsPopulated(entries.front(), filter) &&
        std::memcmp(entries.data() + 1, entries.data(), entries.subspan(1).size_bytes()) == 0) {
      address += entries.size() * kPageSize;
      continue;
    }
    for (const PageMapEntry entry : entries) {
      if (IsPopulated(entry, filter)) AppendRange(ranges, {address, kPageSize});
      address += kPageSize;
    }
  }
  return ranges;
}

absl::Status PageMap::ReadEntries(uint64_t address, std::span<PageMapEntry> entries) const {
  if (ReadAvailableBytes(file_.Get(), address / kPageSize * sizeof(PageMapEntry),
                         std::as_writable_bytes(entries)) == entries.size_bytes()) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      absl::StrFormat("reading the page map at address %#x failed", address));
}

}  // namespace flockfork
