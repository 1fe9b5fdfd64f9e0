#include "checkpoint/frozen_image.h"

#include <algorithm>

#include "checkpoint/files/hashed_source.h"
#include "process/limits.h"

namespace flockfork {
namespace {

// About 8 ms of start latency.
constexpr uint64_t kSmallFileBudgetPages = (uint64_t{16} << 20) / kPageSize;
constexpr uint64_t kHashedFileBudgetPages = (uint64_t{256} << 20) / kPageSize;

void AppendRun(google::protobuf::RepeatedPtrField<proto::PageRun>& runs, PageRange pages) {
  if (pages.page_count == 0) return;
  proto::PageRun& run = *runs.Add();
  run.set_first_page(pages.first_page);
  run.set_page_count(pages.page_count);
}

PageRange ToPageRange(const proto::PageRun& run) { return {run.first_page(), run.page_count()}; }

// Fills `destination` from `first_page` on, calling `read_inside` for the parts within `members`,
// which are sorted by `get_pages`, and `read_outside` for the parts between them.
absl::Status ReadByRange(PageIndex first_page, std::span<std::byte> destination,
                         const auto& members, auto get_pages, auto read_inside, auto read_outside) {
  auto member = std::partition_point(members.begin(), members.end(), [&](const auto& candidate) {
    return get_pages(candidate).GetEnd() <= first_page;
  });
  const PageIndex end_page = first_page + destination.size() / kPageSize;
  for (PageIndex page = first_page; page < end_page;) {
    const PageRange next = member == members.end() ? PageRange{end_page, 0} : get_pages(*member);
    const bool is_inside = page >= next.first_page;
    const PageIndex part_end = std::min(end_page, is_inside ? next.GetEnd() : next.first_page);
    const auto part =
        destination.subspan((page - first_page) * kPageSize, (part_end - page) * kPageSize);
    FF_RETURN_IF_ERROR(is_inside ? read_inside(*member++, page, part) : read_outside(page, part));
    page = part_end;
  }
  return absl::OkStatus();
}

absl::Status FillZeros(std::span<std::byte> destination) {
  std::ranges::fill(destination, std::byte{0});
  return absl::OkStatus();
}

}  // namespace

proto::FileContents FrozenImage::AddFile(ImageSource source, uint64_t size_bytes) {
  proto::FileContents contents;
  contents.set_first_page(layout_.page_count());
  contents.set_size_bytes(size_bytes);
  const PageRange pages{layout_.page_count(), RoundUp(size_bytes, kPageSize) / kPageSize};
  if (size_bytes > 0 && source.version != nullptr) served_files_.push_back({pages, source.version});
  if (size_bytes > 0) segments_.push_back({pages, std::move(source)});
  AppendRun(*layout_.mutable_file_extents(), pages);
  layout_.set_page_count(pages.GetEnd());
  return contents;
}

proto::FileContents FrozenImage::AddServedFile(ImageSource source, uint64_t size_bytes,
                                               uint64_t skipped_bytes) {
  proto::FileContents contents = AddFile(std::move(source), size_bytes);
  PageRange excluded_pages{contents.first_page(), layout_.page_count() - contents.first_page()};
  if (skipped_bytes < size_bytes &&
      standby_file_bytes_ + (size_bytes - skipped_bytes) <= kMaxStandbyFileBytes) {
    standby_file_bytes_ += size_bytes - skipped_bytes;
    excluded_pages.page_count = skipped_bytes / kPageSize;
  }
  AppendRun(*layout_.mutable_standby_excluded_runs(), excluded_pages);
  return contents;
}

proto::FileContents FrozenImage::AddMemoryFile(std::shared_ptr<ByteSource> bytes,
                                               uint64_t size_bytes) {
  return AddFile({.bytes = std::move(bytes)}, size_bytes);
}

void FrozenImage::AddMemory(ImageSource source, proto::MemoryExtent extent) {
  const uint64_t padding =
      (extent.address() / kPageSize - layout_.page_count()) % kPagesPerHugePage;
  const PageRange pages{layout_.page_count() + padding, extent.page_count()};
  segments_.push_back({pages, std::move(source)});
  extent.set_first_page(pages.first_page);
  *layout_.add_memory_extents() = std::move(extent);
  layout_.set_page_count(pages.GetEnd());
}

void FrozenImage::AddOriginalFilePages(ImageSource source, const proto::PageRun& written_pages) {
  // They share no 2 MiB block with memory, whose huge pages they would delay.
  const uint64_t alignment = layout_.original_file_extents().empty() ? kPagesPerHugePage : 1;
  const PageRange pages{RoundUp(layout_.page_count(), alignment), written_pages.page_count()};
  segments_.push_back({pages, std::move(source)});
  proto::OriginalFileExtent& extent = *layout_.add_original_file_extents();
  extent.set_first_page(pages.first_page);
  extent.set_page_count(pages.page_count);
  extent.set_written_first_page(written_pages.first_page());
  layout_.set_page_count(pages.GetEnd());
}

google::protobuf::RepeatedPtrField<proto::PageRun> FrozenImage::TranslateRanges(
    std::span<const AddressRange> ranges) const {
  google::protobuf::RepeatedPtrField<proto::PageRun> runs;
  for (const proto::MemoryExtent& extent : layout_.memory_extents()) {
    const uint64_t extent_end = extent.address() + extent.page_count() * kPageSize;
    auto range = std::ranges::upper_bound(ranges, extent.address(), {}, &AddressRange::GetEnd);
    for (; range != ranges.end() && range->address < extent_end; ++range) {
      const uint64_t start = std::max(range->address, extent.address());
      AppendRun(runs, {extent.first_page() + (start - extent.address()) / kPageSize,
                       (std::min(range->GetEnd(), extent_end) - start) / kPageSize});
    }
  }
  return runs;
}

void FrozenImage::SetZeroRanges(std::span<const AddressRange> ranges) {
  *layout_.mutable_zero_runs() = TranslateRanges(ranges);
}

void FrozenImage::SetZeroBytes(const RangeSet& ranges) {
  std::vector<AddressRange> offsets;
  for (const proto::MemoryExtent& extent : layout_.memory_extents()) {
    for (const AddressRange& part :
         ranges.FindOverlaps({extent.address(), extent.page_count() * kPageSize})) {
      offsets.push_back(
          {extent.first_page() * kPageSize + (part.address - extent.address()), part.size_bytes});
    }
  }
  zero_bytes_ = RangeSet(std::move(offsets));
}

std::vector<FrozenImage::Segment*> FrozenImage::SelectSmallSegments(
    bool (*is_candidate)(const ImageSource&), uint64_t max_page_count) {
  std::vector<Segment*> candidates;
  for (Segment& segment : segments_) {
    if (is_candidate(segment.source)) candidates.push_back(&segment);
  }
  std::ranges::sort(candidates, {}, [](const Segment* entry) { return entry->pages.page_count; });
  std::vector<Segment*> selected_segments;
  for (uint64_t page_count = 0; Segment * segment : candidates) {
    page_count += segment->pages.page_count;
    if (page_count <= max_page_count) selected_segments.push_back(segment);
  }
  return selected_segments;
}

void FrozenImage::HashOpenFiles(TimePoint deadline) {
  const auto is_open_file = [](const ImageSource& source) {
    return source.unchecked_bytes != nullptr;
  };
  for (Segment* segment : SelectSmallSegments(is_open_file, kHashedFileBudgetPages)) {
    ImageSource& source = segment->source;
    source.bytes =
        MakeHashedSource(source.unchecked_bytes, source.bytes, segment->pages.page_count, deadline);
  }
}

absl::Status FrozenImage::CopySmallFiles() {
  const auto is_data_file = [](const ImageSource& source) { return source.is_data_file; };
  for (Segment* segment : SelectSmallSegments(is_data_file, kSmallFileBudgetPages)) {
    const uint64_t size_bytes = segment->pages.page_count * kPageSize;
    FF_ASSIGN_OR_RETURN(auto copy, CopiedBytes::Allocate(size_bytes));
    FF_RETURN_IF_ERROR(
        copy->CopyRange({0, size_bytes}, *segment->source.bytes, segment->source.offset));
    segment->source = {.bytes = std::move(copy)};
  }
  return absl::OkStatus();
}

absl::Status FrozenImage::ReadSegments(PageIndex first_page,
                                       std::span<std::byte> destination) const {
  return ReadByRange(
      first_page, destination, segments_, [](const Segment& segment) { return segment.pages; },
      [](const Segment& segment, PageIndex page, std::span<std::byte> part) {
        const uint64_t offset = (page - segment.pages.first_page) * kPageSize;
        return segment.source.bytes->ReadBytes(segment.source.offset + offset, part);
      },
      [](PageIndex /*page*/, std::span<std::byte> part) { return FillZeros(part); });
}

absl::Status FrozenImage::ReadPages(PageIndex first_page, std::span<std::byte> destination) {
  const uint64_t page_count = destination.size() / kPageSize;
  if (destination.size() % kPageSize != 0 || first_page > layout_.page_count() ||
      page_count > layout_.page_count() - first_page) {
    return absl::OutOfRangeError(
        absl::StrFormat("%d bytes from page %d are not whole pages of an image of %d pages",
                        destination.size(), first_page, layout_.page_count()));
  }
  absl::Status status = ReadByRange(
      first_page, destination, layout_.zero_runs(), ToPageRange,
      [](const proto::PageRun& /*run*/, PageIndex /*page*/, std::span<std::byte> part) {
        return FillZeros(part);
      },
      [this](PageIndex page, std::span<std::byte> part) { return ReadSegments(page, part); });
  const uint64_t offset = first_page * kPageSize;
  for (const AddressRange& part : zero_bytes_.FindOverlaps({offset, destination.size()})) {
    status.Update(FillZeros(destination.subspan(part.address - offset, part.size_bytes)));
  }
  return status;
}

}  // namespace flockfork
