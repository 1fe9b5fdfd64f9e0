#include "paging/stored/image_file_pages.h"

#include <algorithm>
#include <numeric>

#include "base/status.h"

namespace flockfork {

absl::StatusOr<std::shared_ptr<ImageFilePages>> ImageFilePages::Create(
    std::shared_ptr<const ImageFileReader> file, std::shared_ptr<SegmentBudget> budget) {
  const uint64_t size_bytes = file->GetGeometry().GetBlockCount() * sizeof(ImageFileBlock);
  FF_ASSIGN_OR_RETURN(auto memory, AnonymousMapping::Create(size_bytes, PageSize::kHuge));
  return std::shared_ptr<ImageFilePages>(
      new ImageFilePages(file, std::move(memory), std::move(budget)));
}

std::shared_ptr<PageSource> ImageFilePages::StartTransfer() {
  cache_.ChangeTransferCount(1);
  for (const auto& run : file_->GetHeader().layout().startup_runs()) {
    const auto [first_index, end_index] =
        file_->GetGeometry().FindBlocks({run.first_page(), run.page_count()});
    cache_.PrefetchBlocks(first_index, end_index);
  }
  return {this, [self = shared_from_this()](PageSource* /*source*/) mutable {
            std::exchange(self, nullptr)->cache_.ChangeTransferCount(-1);
          }};
}

absl::Status ImageFilePages::ReadPages(PageIndex first_page, std::span<std::byte> destination) {
  PageList pages(destination.size() / kPageSize);
  std::iota(pages.begin(), pages.end(), first_page);
  std::vector<PageDigest> digests(pages.size());
  return ReadPagesAndDigests(pages, destination, digests).status();
}

absl::StatusOr<Duration> ImageFilePages::ReadPagesAndDigests(std::span<const PageIndex> pages,
                                                             std::span<std::byte> destination,
                                                             std::span<PageDigest> digests) {
  if (!pages.empty() && pages.back() >= file_->GetHeader().layout().page_count()) {
    return absl::OutOfRangeError(absl::StrFormat("page %d exceeds the image", pages.back()));
  }
  const MutablePageSpan output{0, destination};
  std::vector<PageDigest> expected_digests(pages.size());
  const auto copy_run = [&](const SlotRun& run, const ImageFileBlock& block) {
    std::ranges::copy(ConstPageSpan{0, block.pages}.Slice(run.slots).bytes,
                      &destination[run.list_index * kPageSize]);
    std::copy_n(&block.digests[run.slots.first_page], run.slots.page_count,
                &expected_digests[run.list_index]);
  };
  const std::vector<SlotRun> runs = ListSlotRuns(pages);
  Duration load_duration{};
  size_t next_index = 0;
  const auto zero_pages_below = [&](size_t end_index) {
    std::ranges::fill(output.Slice({next_index, end_index - next_index}).bytes, std::byte{0});
  };
  for (const SlotRun& run : runs) {
    zero_pages_below(run.list_index);
    FF_ASSIGN_OR_RETURN(
        const Duration duration,
        cache_.VisitBlock(run.block_index, std::bind_front(copy_run, run), /*is_reload=*/false));
    load_duration += duration;
    next_index = run.list_index + run.slots.page_count;
  }
  zero_pages_below(pages.size());

  // The copies are hashed, because the cache can change at any time.
  ComputePageDigests(destination, digests);
  for (const SlotRun& run : runs) {
    const std::span<PageDigest> run_digests = digests.subspan(run.list_index, run.slots.page_count);
    const auto is_intact = [&] {
      return std::equal(run_digests.begin(), run_digests.end(), &expected_digests[run.list_index]);
    };
    // Another run or thread can have reloaded the segment since the copy.
    for (const bool is_reload : {false, true}) {
      if (is_intact()) break;
      FF_ASSIGN_OR_RETURN(
          const Duration duration,
          cache_.VisitBlock(run.block_index, std::bind_front(copy_run, run), is_reload));
      load_duration += duration;
      ComputePageDigests(output.Slice({run.list_index, run.slots.page_count}).bytes, run_digests);
    }
    if (!is_intact()) {
      return absl::DataLossError(absl::StrFormat(
          "block %d of the image file does not match its digests", run.block_index));
    }
  }
  return load_duration;
}

std::vector<ImageFilePages::SlotRun> ImageFilePages::ListSlotRuns(
    std::span<const PageIndex> pages) const {
  const ImageFileGeometry& geometry = file_->GetGeometry();
  std::vector<SlotRun> runs;
  ForEachRun(pages, [&](PageRange range, size_t list_index) {
    const std::pair<uint64_t, uint64_t> block_indices = geometry.FindBlocks(range);
    for (uint64_t index = block_indices.first; index < block_indices.second; ++index) {
      geometry.VisitBlockRuns(index, [&](PageRange block_pages, PageRange slots) {
        const PageRange part = IntersectRanges(block_pages, range);
        if (part.page_count == 0) return;
        const uint64_t first_slot = slots.first_page + part.first_page - block_pages.first_page;
        runs.push_back({.block_index = index,
                        .slots = {first_slot, part.page_count},
                        .list_index = list_index + part.first_page - range.first_page});
      });
    }
  });
  return runs;
}

}  // namespace flockfork
