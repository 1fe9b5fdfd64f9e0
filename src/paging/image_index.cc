#include "paging/image_index.h"

#include <utility>

#include "paging/page_runs.h"

namespace flockfork {
namespace {

// Huge pages enlarge a clone by at most a seventh.
constexpr uint64_t kMinDensePageCount = kPagesPerHugePage * 7 / 8;

template <typename Runs>
std::vector<PageRange> ConvertRuns(const Runs& runs) {
  std::vector<PageRange> ranges;
  ranges.reserve(runs.size());
  for (const auto& run : runs) ranges.push_back({run.first_page(), run.page_count()});
  return ranges;
}

}  // namespace

ImageIndex::ImageIndex(proto::ImageLayout layout)
    : layout_(std::move(layout)),
      data_pages_(layout_.page_count()),
      file_pages_(layout_.page_count()),
      excluded_pages_(layout_.page_count()) {
  for (const PageRange range : ConvertRuns(layout_.memory_extents()))
    data_pages_.InsertUnshared(range);
  for (const PageRange range : ConvertRuns(layout_.file_extents())) {
    data_pages_.InsertUnshared(range);
    file_pages_.InsertUnshared(range);
  }
  for (const PageRange range : ConvertRuns(layout_.original_file_extents())) {
    data_pages_.InsertUnshared(range);
  }
  for (const PageRange range : ConvertRuns(layout_.zero_runs())) data_pages_.Erase(range);
  for (const PageRange range : ConvertRuns(layout_.standby_excluded_runs())) {
    excluded_pages_.InsertUnshared(range);
  }
  data_bytes_ = data_pages_.GetSize() * kPageSize;
}

uint64_t ImageIndex::CountMemoryPages(PageRange range) const {
  uint64_t page_count = CountDataPages(range);
  VisitMemberRuns(range, file_pages_, [&](PageRange run) { page_count -= CountDataPages(run); });
  return page_count;
}

bool ImageIndex::IsInDenseBlock(PageIndex page) const {
  return CountDataPages(GetAlignedRange(page, kPagesPerHugePage)) >= kMinDensePageCount;
}

ImageShape ImageIndex::GetShape() const {
  return {.page_count = layout_.page_count(),
          .data_ranges = data_pages_.ListRuns(),
          .startup_ranges = ConvertRuns(layout_.startup_runs()),
          .constant_startup_ranges = ConvertRuns(layout_.constant_startup_runs()),
          .prefetch_ranges = ConvertRuns(layout_.prefetch_runs()),
          .standby_excluded_ranges = ConvertRuns(layout_.standby_excluded_runs())};
}

}  // namespace flockfork
