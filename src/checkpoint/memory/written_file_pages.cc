#include "checkpoint/memory/written_file_pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>

#include "checkpoint/memory/page_map.h"

namespace flockfork {
namespace {

constexpr uint64_t kMaxOriginalBytes = uint64_t{16} << 20;
// Further anonymous pages of a clone's file mappings count as written.
constexpr uint64_t kMaxComparedBytes = uint64_t{256} << 20;

// A clone's unwritten pages can be anonymous copies too, so only the bytes show a write.
bool DiffersFromImage(uint64_t address, const GuestMapping& mapping,
                      const SnapshotProcess& snapshot, const InheritedMemory& inherited) {
  std::array<std::byte, kPageSize> image_bytes{};
  std::array<std::byte, kPageSize> bytes{};
  // The pages of ImageLayout.resume_runs can be resident without being in the host's image.
  if (!inherited.read_file_page(address, image_bytes))
    return (mapping.protection & PROT_WRITE) != 0;
  return snapshot.ReadResidentBytes(address, bytes) != kPageSize || bytes != image_bytes;
}

}  // namespace

absl::StatusOr<RangeSet> FindWrittenFileRanges(std::span<const GuestMapping> mappings,
                                               const SnapshotProcess& snapshot,
                                               const InheritedMemory& inherited) {
  FF_ASSIGN_OR_RETURN(const PageMap page_map, PageMap::Open(snapshot.GetPid()));
  const RangeSet inherited_ranges(inherited.file_ranges);
  std::vector<AddressRange> written_ranges = inherited.written_file_ranges;
  uint64_t compared_bytes = 0;
  for (const GuestMapping& mapping : mappings) {
    if (mapping.is_shared) continue;
    const bool maps_file = mapping.HasFileContents();
    for (const AddressRange& part :
         maps_file ? std::vector{mapping.range} : inherited_ranges.FindOverlaps(mapping.range)) {
      FF_ASSIGN_OR_RETURN(auto ranges, page_map.FindPopulatedRanges(part, PageFilter::kAnonymous));
      if (mapping.anonymous_ranges.has_value())
        ranges = mapping.anonymous_ranges->FindOverlaps(part);
      for (const AddressRange& range : ranges) {
        uint64_t address = range.address;
        for (; !maps_file && address < range.GetEnd() && compared_bytes < kMaxComparedBytes;
             address += kPageSize, compared_bytes += kPageSize) {
          if (DiffersFromImage(address, mapping, snapshot, inherited)) {
            AppendRange(written_ranges, {address, kPageSize});
          }
        }
        written_ranges.push_back({address, range.GetEnd() - address});
      }
    }
  }
  return RangeSet(std::move(written_ranges));
}

absl::Status AddOriginalFilePages(std::span<const GuestMapping> mappings,
                                  const RangeSet& written_ranges, FrozenImage& image) {
  // Their relocations would enlarge every image.
  const auto program_files = FindProgramFiles(mappings);
  uint64_t remaining_bytes = kMaxOriginalBytes;
  std::shared_ptr<CopiedBytes> copy;
  for (const GuestMapping& mapping : mappings) {
    // A hidden writer can change the file after the pause. The parent's discard shows that too.
    if (!mapping.HasFileContents() || program_files.contains(mapping.file.get()) ||
        mapping.lower_layer_bytes.has_value()) {
      continue;
    }
    for (AddressRange range : written_ranges.FindOverlaps(mapping.GetBackedRange())) {
      range.size_bytes = std::min(range.size_bytes, remaining_bytes);
      if (range.size_bytes == 0) return absl::OkStatus();
      if (copy == nullptr) {
        FF_ASSIGN_OR_RETURN(copy, CopiedBytes::Allocate(kMaxOriginalBytes));
      }
      const AddressRange offsets{kMaxOriginalBytes - remaining_bytes, range.size_bytes};
      const uint64_t file_offset = mapping.file_offset + (range.address - mapping.range.address);
      if (!copy->CopyRange(offsets, *mapping.file, file_offset).ok() ||
          !mapping.file->CheckUnchanged().ok()) {
        break;
      }
      image.AddOriginalFilePages({copy, offsets.address}, image.TranslateRanges({&range, 1}).at(0));
      remaining_bytes -= range.size_bytes;
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
