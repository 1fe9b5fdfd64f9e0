// The part of HostImage that applies an ImageDelta.
#include <algorithm>

#include "paging/cache/host_image.h"

namespace flockfork {
namespace {

// The copies delay the start of the first process. Further pages are reused by their digests.
constexpr uint64_t kMaxInheritedCopyBytes = uint64_t{64} << 20;

}  // namespace

uint64_t HostImage::CountInheritablePages(const HostImage& base,
                                          const proto::ImageDelta::Base& delta) const {
  uint64_t page_count = 0;
  VisitEqualRuns(base, delta, [&](PageRange pages, PageIndex /*base_page*/, bool is_same_offset) {
    if (is_same_offset) page_count += pages.page_count;
  });
  return page_count;
}

bool HostImage::InheritPages(HostImage& base, const proto::ImageDelta::Base& delta) {
  const bool has_same_file = file_ != nullptr && file_ == base.file_;
  if (has_same_file) InheritPromotions(base);
  uint64_t copied_bytes = 0;
  VisitEqualRuns(base, delta, [&](PageRange pages, PageIndex base_page, bool is_same_offset) {
    const bool needs_copy = !has_same_file || !is_same_offset;
    if (needs_copy) copied_bytes += pages.page_count * kPageSize;
    if (needs_copy && copied_bytes > kMaxInheritedCopyBytes) return;
    claimed_pages_.Insert(pages);
    digests_.InheritDigests(pages, base.digests_, base_page);
    if (!needs_copy) {
      file_pages_.Insert(pages);
      present_pages_.Insert(pages);
      return;
    }
    base.VisitMemoryPages({base_page, pages.page_count}, [&](ConstPageSpan source) {
      source.first_page += pages.first_page - base_page;
      PartitionRange(source.GetRange(), extents_.GetPages(), [&](PageRange part, bool is_mapped) {
        StoreRun(source.Slice(part), is_mapped && IsFileWritable());
      });
    });
  });
  if (has_same_file) {
    const PageList stale_pages = FindStaleZeroPages(base);
    if (IsFileWritable()) {
      base.DetachFile();
      PunchUnusedRanges();
    }
    for (const PageIndex page : stale_pages) {
      if (IsFileWritable()) {
        std::ranges::fill(GetStorage({page, 1}, /*is_in_file=*/true).bytes, std::byte{0});
      } else {
        file_pages_.Erase(page);
      }
    }
  }
  has_unrecorded_digests_ = true;
  return copied_bytes <= kMaxInheritedCopyBytes;
}

void HostImage::VisitEqualRuns(const HostImage& base, const proto::ImageDelta::Base& delta,
                               absl::FunctionRef<void(PageRange, PageIndex, bool)> visit) const {
  const uint64_t base_page_count = base.index_.GetAllPages().page_count;
  for (const proto::ImageDelta::Run& run : delta.equal_runs()) {
    const PageRange pages{run.first_page(), run.page_count()};
    const PageRange base_pages{run.base_first_page(), run.page_count()};
    // The pages of served files can be evicted at any time, and are reused by their digests.
    if (base_pages.first_page > base_page_count || base_pages.GetEnd() > base_page_count ||
        index_.CountMemoryPages(pages) < pages.page_count ||
        base.index_.CountMemoryPages(base_pages) < pages.page_count) {
      continue;
    }
    const std::vector<Region> regions = extents_.GetRegions().FindByPage(pages);
    const std::vector<Region> base_regions = base.extents_.GetRegions().FindByPage(base_pages);
    const bool is_same_offset = regions.size() == 1 && base_regions.size() == 1 &&
                                regions[0].GetPages() == pages &&
                                regions[0].range == base_regions[0].range;
    VisitMemberRuns(base_pages, base.present_pages_, [&](PageRange present_run) {
      PartitionRange(present_run, base.file_pages_, [&](PageRange part, bool is_in_file) {
        visit({pages.first_page + (part.first_page - base_pages.first_page), part.page_count},
              part.first_page, is_same_offset && is_in_file);
      });
    });
  }
}

void HostImage::InheritPromotions(const HostImage& base) {
  const auto inherit_run = [&](PageRange base_run, bool is_unpromoted) {
    for (const Region& base_region : base.extents_.GetRegions().FindByPage(base_run)) {
      for (const Region& region : extents_.GetRegions().FindByAddress(base_region.range)) {
        if (!is_unpromoted) {
          unpromoted_pages_.Erase(region.GetPages());
        } else if (!IsFileWritable()) {
          // The file's writer can promote a block that is not dense in this image.
          unpromoted_pages_.Insert(region.GetPages());
        }
      }
    }
  };
  PageSet base_pages = base.unpromoted_pages_;
  for (const PageRange run : base.extents_.GetHugeBlockPages().ListRuns()) base_pages.Insert(run);
  for (const PageRange run : base_pages.ListRuns()) {
    PartitionRange(run, base.unpromoted_pages_, inherit_run);
  }
}

PageList HostImage::FindStaleZeroPages(const HostImage& base) const {
  PageList pages;
  const auto check_region = [&](const Region& region) {
    for (uint64_t offset = 0; offset < region.GetPages().page_count; ++offset) {
      const auto base_page = base.extents_.FindPage(region.range.address + offset * kPageSize);
      if (!base_page.has_value() || base.index_.IsData(*base_page) ||
          !base.AreInFile({*base_page, 1})) {
        pages.push_back(region.first_page + offset);
      }
    }
  };
  for (const proto::PageRun& run : index_.GetLayout().zero_runs()) {
    VisitMemberRuns({run.first_page(), run.page_count()}, extents_.GetHugeBlockPages(),
                    [&](PageRange part) {
                      std::ranges::for_each(extents_.GetRegions().FindByPage(part), check_region);
                    });
  }
  return pages;
}

void HostImage::PunchUnusedRanges() const {
  uint64_t gap_address = 0;
  for (const Region& region : extents_.GetRegions().GetAll()) {
    file_->PunchHole({gap_address, region.range.address - gap_address});
    gap_address = region.range.GetEnd();
  }
  file_->PunchHole({gap_address, BackingFile::kSizeBytes - gap_address});
  for (const proto::PageRun& run : index_.GetLayout().zero_runs()) {
    PartitionRange({run.first_page(), run.page_count()}, extents_.GetHugeBlockPages(),
                   [&](PageRange part, bool is_huge) {
                     if (is_huge) return;  // A hole would split the huge page.
                     for (const Region& region : extents_.GetRegions().FindByPage(part)) {
                       file_->PunchHole(region.range);
                     }
                   });
  }
}

}  // namespace flockfork
