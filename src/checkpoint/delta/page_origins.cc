#include "checkpoint/delta/page_origins.h"

#include <algorithm>

#include "checkpoint/delta/shared_frames.h"

namespace flockfork {

absl::StatusOr<std::shared_ptr<const PageOrigins>> PageOrigins::Describe(
    std::shared_ptr<SnapshotProcess> process, std::span<const GuestMapping> mappings,
    const RangeSet& zero_ranges, const FrozenImage& image) {
  FF_ASSIGN_OR_RETURN(PageMap page_map, PageMap::Open(process->GetPid()));
  std::shared_ptr<PageOrigins> origins(new PageOrigins(std::move(process), std::move(page_map)));
  origins->served_files_ = image.GetServedFiles();
  for (const proto::MemoryExtent& extent : image.GetLayout().memory_extents()) {
    const AddressRange range{extent.address(), extent.page_count() * kPageSize};
    FF_RETURN_IF_ERROR(origins->AddMemory(*FindMapping(mappings, range.address),
                                          {range, extent.first_page()}, zero_ranges));
  }
  // The agent's code is in one of the program files.
  const auto program_files = FindProgramFiles(mappings);
  for (const GuestMapping& mapping : mappings) {
    if (mapping.is_shared || (mapping.file != nullptr && !program_files.contains(&*mapping.file))) {
      AppendRange(origins->released_ranges_, mapping.range);
    }
  }
  return origins;
}

absl::Status PageOrigins::AddMemory(const GuestMapping& mapping, const MemoryOrigin& extent,
                                    const RangeSet& zero_ranges) {
  // In a mapping with the flag "mg", KSM can give a frame to a page that MADV_FREE has zeroed.
  const bool has_unique_frames = !mapping.HasFlag("mg");
  if (mapping.copy != nullptr || (mapping.file != nullptr && mapping.is_paged_by_flockfork)) {
    return absl::OkStatus();
  }
  std::vector anonymous_ranges{extent.range};
  if (mapping.file != nullptr) {
    FF_ASSIGN_OR_RETURN(anonymous_ranges,
                        page_map_.FindPopulatedRanges(extent.range, PageFilter::kAnonymous));
  }
  const auto add_origins = [&](uint64_t start, uint64_t end,
                               const std::shared_ptr<const FileVersion>& file) {
    for (const AddressRange& part : zero_ranges.FindGaps({start, end - start})) {
      memory_.push_back(
          {part, extent.GetPage(part.address), file, mapping.range.address - mapping.file_offset});
    }
  };
  const auto version = mapping.file == nullptr || mapping.lower_layer_bytes.has_value()
                           ? nullptr
                           : mapping.file->GetVersion();
  anonymous_ranges.push_back({extent.range.GetEnd(), 0});
  uint64_t gap_start = extent.range.address;
  for (const AddressRange& range : anonymous_ranges) {
    if (version != nullptr) add_origins(gap_start, range.address, version);
    if (has_unique_frames) add_origins(range.address, range.GetEnd(), nullptr);
    gap_start = range.GetEnd();
  }
  return absl::OkStatus();
}

void PageOrigins::ForEachOverlap(const PageOrigins& base, auto visit) const {
  auto origin = memory_.begin();
  auto base_origin = base.memory_.begin();
  while (origin != memory_.end() && base_origin != base.memory_.end()) {
    const uint64_t start = std::max(origin->range.address, base_origin->range.address);
    const uint64_t end = std::min(origin->range.GetEnd(), base_origin->range.GetEnd());
    if (start < end) visit(*origin, *base_origin, AddressRange{start, end - start});
    ++(origin->range.GetEnd() == end ? origin : base_origin);
  }
}

EqualRuns PageOrigins::FindEqualRuns(const PageOrigins& base, TimePoint deadline) const {
  EqualRuns runs;
  for (const ServedFile& file : served_files_) {
    const auto base_file = std::ranges::find_if(base.served_files_, [&](const ServedFile& other) {
      return file.version->HasSameContents(*other.version);
    });
    if (base_file == base.served_files_.end()) continue;
    runs.push_back({file.pages.first_page, base_file->pages.first_page, file.pages.page_count});
  }

  std::vector<AddressRange> anonymous_ranges;
  ForEachOverlap(base, [&](const auto& origin, const auto& base_origin, AddressRange range) {
    if (origin.file == nullptr && base_origin.file == nullptr) AppendRange(anonymous_ranges, range);
  });
  const auto make_reader = [](const PageOrigins& origins) {
    return SnapshotReader{std::bind_front(&PageMap::ReadEntries, &origins.page_map_),
                          std::bind_front(&SnapshotProcess::ReadBytes, origins.process_),
                          std::bind_front(&SnapshotProcess::HoldPages, origins.process_)};
  };
  const RangeSet shared_ranges =
      FindSharedFrames(make_reader(*this), make_reader(base), anonymous_ranges, deadline);

  ForEachOverlap(base, [&](const auto& origin, const auto& base_origin, AddressRange range) {
    const auto add_run = [&](AddressRange part) {
      runs.push_back({origin.GetPage(part.address), base_origin.GetPage(part.address),
                      part.size_bytes / kPageSize});
    };
    if (origin.file == nullptr || base_origin.file == nullptr) {
      std::ranges::for_each(shared_ranges.FindOverlaps(range), add_run);
    } else if (origin.file_start_address == base_origin.file_start_address &&
               origin.file->HasSameContents(*base_origin.file)) {
      add_run(range);
    }
  });
  return runs;
}

}  // namespace flockfork
