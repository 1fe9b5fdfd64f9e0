#include "checkpoint/memory_layout.h"

#include <absl/container/flat_hash_set.h>
#include <sys/mman.h>

#include <algorithm>

#include "checkpoint/checked_source.h"
#include "checkpoint/page_map.h"

namespace flockfork {
namespace {

constexpr size_t kMaxUntouchedRangeCount = 8192;  // At most 80 KiB of the descriptor.

// A zero range of this size is left out of the image, so that a sparse reservation costs no page
// state. Smaller ones stay, because a clone's mapping is split at each such hole.
constexpr uint64_t kMinHoleBytes = uint64_t{1} << 30;

constexpr std::pair<const char*, int> kAdviceByFlag[] = {
    {"dc", MADV_DONTFORK}, {"dd", MADV_DONTDUMP}, {"nh", MADV_NOHUGEPAGE}, {"wf", MADV_WIPEONFORK}};

// Returns the parts of `range` that become extents of the image.
std::vector<AddressRange> FindExtents(AddressRange range, const RangeSet& zero_ranges) {
  std::vector<AddressRange> holes = zero_ranges.FindOverlaps(range);
  std::erase_if(
      holes, [&](AddressRange hole) { return hole != range && hole.size_bytes < kMinHoleBytes; });
  return RangeSet(std::move(holes)).FindGaps(range);
}

// One mapping of a clone can hold both anonymous memory and what stands for a file.
std::vector<AddressRange> SplitExtents(std::span<const AddressRange> extents,
                                       const RangeSet& file_ranges) {
  std::vector<AddressRange> parts;
  for (const AddressRange& extent : extents) {
    std::ranges::copy(file_ranges.FindOverlaps(extent), std::back_inserter(parts));
    std::ranges::copy(file_ranges.FindGaps(extent), std::back_inserter(parts));
  }
  std::ranges::sort(parts, {}, &AddressRange::address);
  return parts;
}

proto::Mapping& AddMapping(AddressRange range, uint32_t protection, proto::Descriptor& descriptor) {
  proto::Mapping& description = *descriptor.add_mappings();
  description.set_address(range.address);
  description.set_page_count(range.size_bytes / kPageSize);
  description.set_protection(protection);
  return description;
}

void DescribeMapping(const GuestMapping& mapping, bool is_paged, proto::Descriptor& descriptor) {
  const AddressRange range = mapping.memory_file_index ? mapping.range : mapping.GetBackedRange();
  if (range.size_bytes > 0) {
    proto::Mapping& description = AddMapping(range, mapping.protection, descriptor);
    description.set_grows_down(mapping.HasFlag("gd"));
    for (const auto& [flag, advice] : kAdviceByFlag) {
      if (mapping.HasFlag(flag)) description.add_advice(advice);
    }
    // On paged memory each fault would first allocate and clear a huge page.
    if (mapping.HasFlag("hg") && !is_paged) description.add_advice(MADV_HUGEPAGE);
    if (mapping.memory_file_index) {
      description.set_memory_file_index(*mapping.memory_file_index);
      description.set_file_offset(mapping.file_offset);
    } else {
      description.set_is_shared(mapping.is_writable_object);
    }
  }
  // An access past the end of the file must fault, as in the parent, and not read zeros.
  if (range != mapping.range) {
    AddMapping({range.GetEnd(), mapping.range.GetEnd() - range.GetEnd()}, PROT_NONE, descriptor);
  }
}

}  // namespace

absl::StatusOr<RangeSet> FindUntouchedRanges(std::span<const GuestMapping> mappings,
                                             pid_t snapshot_pid, const RangeSet& unfetched_ranges) {
  FF_ASSIGN_OR_RETURN(const PageMap page_map, PageMap::Open(snapshot_pid));
  std::vector<AddressRange> untouched_ranges;
  for (const GuestMapping& mapping : mappings) {
    if (mapping.copy == nullptr && (mapping.file != nullptr || mapping.IsKernelMapping())) continue;
    std::vector<AddressRange> used_ranges = mapping.copied_ranges;
    if (mapping.copy == nullptr) {
      FF_ASSIGN_OR_RETURN(used_ranges, page_map.FindPopulatedRanges(mapping.range));
    }
    std::ranges::copy(unfetched_ranges.FindOverlaps(mapping.range),
                      std::back_inserter(used_ranges));
    std::ranges::copy(RangeSet(std::move(used_ranges)).FindGaps(mapping.GetBackedRange()),
                      std::back_inserter(untouched_ranges));
  }
  if (untouched_ranges.size() > kMaxUntouchedRangeCount) {
    std::ranges::nth_element(untouched_ranges, untouched_ranges.begin() + kMaxUntouchedRangeCount,
                             std::greater(), &AddressRange::size_bytes);
    untouched_ranges.resize(kMaxUntouchedRangeCount);
  }
  return RangeSet(std::move(untouched_ranges));
}

void DescribeMemory(std::span<const GuestMapping> mappings,
                    const std::shared_ptr<SnapshotProcess>& snapshot, const RangeSet& zero_ranges,
                    const RangeSet& inherited_file_ranges, FrozenImage& image,
                    proto::Descriptor& descriptor) {
  absl::flat_hash_set<const SourceFile*> program_files;
  for (const GuestMapping& mapping : mappings) {
    if ((mapping.protection & PROT_EXEC) != 0) program_files.insert(mapping.file.get());
  }
  for (const GuestMapping& mapping : mappings) {
    if (mapping.IsKernelMapping()) {
      proto::KernelMapping& description = *descriptor.add_kernel_mappings();
      description.set_name(mapping.name);
      description.set_address(mapping.range.address);
      description.set_page_count(mapping.range.size_bytes / kPageSize);
      continue;
    }
    std::vector<AddressRange> extents;
    if (!mapping.memory_file_index) extents = FindExtents(mapping.GetBackedRange(), zero_ranges);
    DescribeMapping(mapping, /*is_paged=*/!extents.empty(), descriptor);
    std::shared_ptr<ByteSource> bytes = snapshot;
    if (mapping.file != nullptr)
      bytes = MakeCheckedSource(snapshot, mapping.file, descriptor.uid());
    // Nobody rewrites an executable or a library in place.
    const bool is_data_file =
        mapping.file != nullptr && !program_files.contains(mapping.file.get());
    for (const AddressRange& range : SplitExtents(extents, inherited_file_ranges)) {
      ImageSource source{bytes, range.address, is_data_file};
      if (mapping.copy != nullptr) source = {mapping.copy, range.address - mapping.range.address};
      proto::MemoryExtent extent;
      extent.set_address(range.address);
      extent.set_page_count(range.size_bytes / kPageSize);
      extent.set_is_file_backed(mapping.file != nullptr ||
                                !inherited_file_ranges.FindOverlaps(range).empty());
      image.AddMemory(std::move(source), std::move(extent));
    }
  }
  image.SetZeroRanges(zero_ranges.GetRanges());
}

}  // namespace flockfork
