#include "checkpoint/memory/memory_layout.h"

#include <sys/mman.h>

#include <algorithm>

#include "checkpoint/files/checked_source.h"
#include "checkpoint/memory/page_map.h"
#include "checkpoint/refusal.h"
#include "memory/image_mapping.h"
#include "memory/paged_shared_memory.h"

namespace flockfork {
namespace {

// Beyond this count, which takes 80 KiB of the descriptor, shorter ranges become data.
constexpr size_t kMaxUntouchedRangeCount = 8192;
constexpr uint64_t kMinRetainedRangeBytes = 4 * kPageSize;
// Each range delays the fork by about 3 us.
constexpr size_t kMaxRetainedRangeCount = size_t{1} << 18;

// A zero range of this size is left out of the image, so that a sparse reservation costs no page
// state. Smaller ones stay, because a clone's mapping is split at each such hole.
constexpr uint64_t kMinHoleBytes = uint64_t{1} << 30;

constexpr std::pair<const char*, int> kAdviceByFlag[] = {
    {"dc", MADV_DONTFORK}, {"dd", MADV_DONTDUMP}, {"nh", MADV_NOHUGEPAGE}, {"wf", MADV_WIPEONFORK}};

// Whether a clone gets private memory in place of a file for `mapping`. In a guest that is itself a
// clone, such memory is registered with kFileMappingRegisterMode.
bool NeedsFileSubstitute(const GuestMapping& mapping) {
  if (!mapping.HasFileContents()) return mapping.is_paged_by_flockfork && mapping.HasFlag("uw");
  return !mapping.memory_file_index && !mapping.is_writable_object;
}

// Returns the parts of `mapping` that become extents of the image.
std::vector<AddressRange> FindExtents(const GuestMapping& mapping, const RangeSet& zero_ranges,
                                      const RangeSet& inherited_file_ranges) {
  if (mapping.memory_file_index) return {};
  const AddressRange range = mapping.GetBackedRange();
  std::vector<AddressRange> holes;
  if (!NeedsFileSubstitute(mapping)) {
    holes = zero_ranges.FindOverlaps(range);
    std::erase_if(
        holes, [&](AddressRange hole) { return hole != range && hole.size_bytes < kMinHoleBytes; });
  } else if (mapping.file == nullptr) {
    holes = inherited_file_ranges.FindGaps(range);  // The guest lacks these bytes too.
  }
  return RangeSet(std::move(holes)).FindGaps(range);
}

// Returns the ranges that become separate mappings of a clone.
std::vector<AddressRange> SplitMapping(const GuestMapping& mapping,
                                       std::vector<AddressRange> extents) {
  if (mapping.memory_file_index) return {mapping.range};
  const AddressRange range = mapping.GetBackedRange();
  if (range.size_bytes == 0) return {};
  if (!mapping.is_writable_object) return {range};
  // A hole is not registered, so mremap(2) could grow it over unfetched pages of the same memfd,
  // which would read zeros. With a memfd for each part, that access raises SIGBUS.
  std::ranges::copy(RangeSet(extents).FindGaps(range), std::back_inserter(extents));
  std::ranges::sort(extents, {}, &AddressRange::address);
  return extents;
}

proto::Mapping& AddMapping(AddressRange range, uint32_t protection, proto::Descriptor& descriptor) {
  proto::Mapping& description = *descriptor.add_mappings();
  description.set_address(range.address);
  description.set_page_count(range.size_bytes / kPageSize);
  description.set_protection(protection);
  return description;
}

void DescribeMapping(const GuestMapping& mapping, const std::vector<AddressRange>& extents,
                     proto::Descriptor& descriptor) {
  for (const AddressRange& range : SplitMapping(mapping, extents)) {
    proto::Mapping& description = AddMapping(range, mapping.protection, descriptor);
    description.set_grows_down(mapping.HasFlag("gd"));
    for (const auto& [flag, advice] : kAdviceByFlag) {
      // Every mapping of a host's image has that advice, which is not the guest's.
      if (advice == MADV_NOHUGEPAGE && mapping.name == kImageMappingName) continue;
      if (mapping.HasFlag(flag)) description.add_advice(advice);
    }
    // On paged memory each fault would first allocate and clear a huge page.
    if (mapping.HasFlag("hg") && extents.empty()) description.add_advice(MADV_HUGEPAGE);
    if (mapping.memory_file_index) {
      description.set_memory_file_index(*mapping.memory_file_index);
      description.set_file_offset(mapping.file_offset);
    } else {
      description.set_is_shared(mapping.is_writable_object);
      description.set_is_file_backed(NeedsFileSubstitute(mapping));
    }
  }
  // An access past the end of the file must fault, as in the parent, and not read zeros.
  const uint64_t file_end = mapping.GetBackedRange().GetEnd();
  if (!mapping.memory_file_index && file_end < mapping.range.GetEnd()) {
    AddMapping({file_end, mapping.range.GetEnd() - file_end}, PROT_NONE, descriptor)
        .set_is_file_backed(true);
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
  const auto limit_ranges = [&](ptrdiff_t retained_count, uint64_t min_other_bytes) {
    if (std::ssize(untouched_ranges) <= retained_count) return;
    const auto others = untouched_ranges.begin() + retained_count;
    std::ranges::nth_element(untouched_ranges, others, std::greater(), &AddressRange::size_bytes);
    const auto is_short = [&](AddressRange range) { return range.size_bytes < min_other_bytes; };
    untouched_ranges.erase(std::remove_if(others, untouched_ranges.end(), is_short),
                           untouched_ranges.end());
  };
  limit_ranges(kMaxRetainedRangeCount, UINT64_MAX);
  limit_ranges(kMaxUntouchedRangeCount, kMinRetainedRangeBytes);
  return RangeSet(std::move(untouched_ranges));
}

absl::StatusOr<RangeSet> DescribeGuardRegions(std::span<const GuestMapping> mappings,
                                              pid_t snapshot_pid, proto::Descriptor& descriptor) {
  FF_ASSIGN_OR_RETURN(const PageMap page_map, PageMap::Open(snapshot_pid));
  FF_ASSIGN_OR_RETURN(std::vector<AddressRange> ranges, page_map.FindGuardRanges());
  for (const AddressRange& range : ranges) {
    proto::GuardRegion& region = *descriptor.add_guard_regions();
    region.set_address(range.address);
    region.set_page_count(range.size_bytes / kPageSize);
  }
  RangeSet guard_ranges(std::move(ranges));
  for (const GuestMapping& mapping : mappings) {
    // These bytes would return after MADV_GUARD_REMOVE.
    if ((mapping.file != nullptr || NeedsFileSubstitute(mapping)) && !mapping.memory_file_index &&
        !guard_ranges.FindOverlaps(mapping.range).empty()) {
      return MakeRefusal(
          "%s has a guard region over bytes of a file or of shared memory; remove it before "
          "ff_fork",
          mapping.Describe());
    }
  }
  return guard_ranges;
}

RangeSet FindWipedRanges(std::span<const GuestMapping> mappings) {
  std::vector<AddressRange> ranges;
  for (const GuestMapping& mapping : mappings) {
    if (mapping.IsWipedOnFork()) ranges.push_back(mapping.range);
  }
  return RangeSet(std::move(ranges));
}

void DescribeMemory(std::span<const GuestMapping> mappings,
                    const std::shared_ptr<SnapshotProcess>& snapshot, const RangeSet& zero_ranges,
                    const RangeSet& inherited_file_ranges, FrozenImage& image,
                    proto::Descriptor& descriptor) {
  const auto program_files = FindProgramFiles(mappings);
  for (const GuestMapping& mapping : mappings) {
    if (mapping.IsKernelMapping()) {
      proto::KernelMapping& description = *descriptor.add_kernel_mappings();
      description.set_name(mapping.name);
      description.set_address(mapping.range.address);
      description.set_page_count(mapping.range.size_bytes / kPageSize);
      continue;
    }
    const auto extents = FindExtents(mapping, zero_ranges, inherited_file_ranges);
    DescribeMapping(mapping, extents, descriptor);
    std::shared_ptr<ByteSource> bytes = snapshot;
    if (mapping.file != nullptr)
      bytes = MakeCheckedSource(snapshot, mapping.file, descriptor.uid());
    // Nobody rewrites an executable or a library in place.
    const bool is_data_file =
        mapping.file != nullptr && !program_files.contains(mapping.file.get());
    for (const AddressRange& range : extents) {
      ImageSource source{bytes, range.address, is_data_file};
      if (mapping.copy != nullptr) source = {mapping.copy, range.address - mapping.range.address};
      proto::MemoryExtent extent;
      extent.set_address(range.address);
      extent.set_page_count(range.size_bytes / kPageSize);
      extent.set_is_file_backed(mapping.HasFileContents() || NeedsFileSubstitute(mapping));
      if (mapping.is_writable_object) {
        extent.set_shared_file_offset(GetPagedSharedFileOffset(mapping.range.address) +
                                      range.address - mapping.range.address);
      }
      image.AddMemory(std::move(source), std::move(extent));
    }
  }
  image.SetZeroRanges(zero_ranges.GetRanges());
}

}  // namespace flockfork
