#include "paging/stored/image_file_pages.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/status.h"

namespace flockfork {
namespace {

constexpr uint64_t kBlocksPerSegment = kHugePageSize / sizeof(ImageFileBlock);
constexpr uint64_t kMaxReadAheadSegmentCount = 16;

}  // namespace

absl::StatusOr<std::shared_ptr<ImageFilePages>> ImageFilePages::Create(
    std::shared_ptr<const ImageFileReader> file) {
  const uint64_t size_bytes = file->GetGeometry().GetBlockCount() * sizeof(ImageFileBlock);
  FF_ASSIGN_OR_RETURN(auto memory, AnonymousMapping::Create(size_bytes, PageSize::kHuge));
  return std::shared_ptr<ImageFilePages>(new ImageFilePages(std::move(file), std::move(memory)));
}

ImageFilePages::ImageFilePages(std::shared_ptr<const ImageFileReader> file, AnonymousMapping memory)
    : file_(std::move(file)),
      memory_(std::move(memory)),
      segments_(memory_.GetBytes().size() / kHugePageSize) {}

absl::Status ImageFilePages::ReadPages(PageIndex first_page, std::span<std::byte> destination) {
  const MutablePageSpan output{first_page, destination};
  const PageRange range = output.GetRange();
  if (range.GetEnd() > file_->GetHeader().layout().page_count()) {
    return absl::OutOfRangeError(
        absl::StrFormat("pages [%d, %d) exceed the image", range.first_page, range.GetEnd()));
  }
  PageIndex next_page = first_page;
  const auto zero_pages_below = [&](PageIndex end) {
    std::ranges::fill(output.Slice({next_page, end - next_page}).bytes, std::byte{0});
  };
  absl::Status status;
  const ImageFileGeometry& geometry = file_->GetGeometry();
  const std::pair<uint64_t, uint64_t> block_indexes = geometry.FindBlocks(range);
  for (uint64_t index = block_indexes.first; index < block_indexes.second; ++index) {
    geometry.VisitBlockRuns(index, [&](PageRange pages, PageRange slots) {
      const PageRange part = IntersectRanges(pages, range);
      if (part.page_count == 0 || !status.ok()) return;
      zero_pages_below(part.first_page);
      status = ReadRun(index, slots.first_page + part.first_page - pages.first_page,
                       output.Slice(part).bytes);
      next_page = part.GetEnd();
    });
  }
  zero_pages_below(range.GetEnd());
  return status;
}

absl::Status ImageFilePages::ReadRun(uint64_t block_index, uint64_t first_slot,
                                     std::span<std::byte> destination) {
  const uint64_t segment_index = block_index / kBlocksPerSegment;
  Segment& segment = segments_[segment_index];
  // In a sequential transfer all workers need the segment that one of them is loading.
  if (segment.is_loading) LoadNextSegment(segment_index);
  segment.mutex.ReaderLock();
  bool is_intact = segment.is_loaded && CopyRun(block_index, first_slot, destination);
  segment.mutex.ReaderUnlock();
  if (!is_intact) {
    const absl::MutexLock lock(&segment.mutex);
    is_intact = segment.is_loaded && CopyRun(block_index, first_slot, destination);
    if (!is_intact) {
      FF_RETURN_IF_ERROR(LoadSegment(segment));
      is_intact = CopyRun(block_index, first_slot, destination);
      AdviseSegment(segment, MADV_FREE);
    }
  }
  if (!is_intact) {
    return absl::DataLossError(
        absl::StrFormat("block %d of the image file does not match its digests", block_index));
  }
  if ((segment.unread_page_count -= std::ssize(destination) / int64_t{kPageSize}) > 0) {
    return absl::OkStatus();
  }
  const absl::MutexLock lock(&segment.mutex);
  if (segment.unread_page_count <= 0 && std::exchange(segment.is_loaded, false)) {
    AdviseSegment(segment, MADV_DONTNEED);
  }
  return absl::OkStatus();
}

bool ImageFilePages::CopyRun(uint64_t block_index, uint64_t first_slot,
                             std::span<std::byte> destination) const {
  const ImageFileBlock& block = GetBlocks()[block_index];
  std::copy_n(&block.pages[first_slot * kPageSize], destination.size(), destination.begin());
  decltype(block.digests) buffer;
  const std::span<PageDigest> digests = std::span(buffer).first(destination.size() / kPageSize);
  ComputePageDigests(destination, digests);
  return std::ranges::equal(digests, std::span(block.digests).subspan(first_slot, digests.size()));
}

void ImageFilePages::LoadNextSegment(uint64_t segment_index) {
  const uint64_t end_index = std::min(segments_.size(), segment_index + kMaxReadAheadSegmentCount);
  for (uint64_t index = segment_index + 1; index < end_index; ++index) {
    Segment& segment = segments_[index];
    if (segment.was_requested.exchange(true)) continue;
    const absl::MutexLock lock(&segment.mutex);
    if (!segment.is_loaded && LoadSegment(segment).ok()) AdviseSegment(segment, MADV_FREE);
    return;
  }
}

absl::Status ImageFilePages::LoadSegment(Segment& segment) {
  segment.was_requested = true;
  segment.is_loading = true;
  const uint64_t first_index = (&segment - segments_.data()) * kBlocksPerSegment;
  const std::span<ImageFileBlock> blocks = GetBlocks().subspan(first_index);
  absl::Status status =
      file_->ReadBlocks(first_index, blocks.first(std::min(blocks.size(), kBlocksPerSegment)));
  segment.is_loading = false;
  segment.is_loaded = status.ok();
  segment.unread_page_count = kBlocksPerSegment * ImageFileBlock::kSlotCount;
  if (!status.ok()) AdviseSegment(segment, MADV_DONTNEED);
  return status;
}

void ImageFilePages::AdviseSegment(const Segment& segment, int advice) const {
  madvise(&memory_.GetBytes()[(&segment - segments_.data()) * kHugePageSize], kHugePageSize,
          advice);
}

std::span<ImageFileBlock> ImageFilePages::GetBlocks() const {
  return {reinterpret_cast<ImageFileBlock*>(memory_.GetBytes().data()),
          file_->GetGeometry().GetBlockCount()};
}

}  // namespace flockfork
