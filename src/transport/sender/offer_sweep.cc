#include "transport/sender/offer_sweep.h"

#include <bit>

#include "transport/sender/prefetch_policy.h"
#include "transport/wire/frame.h"

namespace flockfork {
namespace {

// Faults select all blocks of a smaller image within a few round trips.
constexpr uint64_t kMinPageCount = 8192;
constexpr uint64_t kSampleRunCount = 64;
// So the server hashes at most about four times the pages that the members can reuse.
constexpr uint64_t kMaxSamplePagesPerHit = 4;

}  // namespace

OfferSweep::OfferSweep(const PeerContext& context, const OfferPolicy& offer_policy)
    : offer_policy_(offer_policy),
      image_page_count_(context.config.image.page_count),
      pages_(context.data_pages) {
  for (const PageRange range : context.config.image.standby_excluded_ranges) pages_.Erase(range);
  // The members of a standby that has taken over have had their offers.
  if (pages_.GetSize() < kMinPageCount || context.config.snapshot == nullptr) {
    next_page_ = image_page_count_;
  }
}

PageList OfferSweep::TakePages() {
  if (next_page_ >= image_page_count_ || !offer_policy_.AreOffersUseful()) return {};
  PageList pages;
  if (sample_page_count_ == 0) {
    if (offer_policy_.GetWarmPageCount() > pages_.GetSize() / 2) {
      next_page_ = image_page_count_;
    } else {
      pages = ListSamplePages();
      sample_page_count_ = pages.size();
    }
  } else if (next_page_ > 0 ||
             offer_policy_.HaveMostMembersHit(sample_page_count_ / kMaxSamplePagesPerHit)) {
    for (; pages.empty() && next_page_ < image_page_count_; next_page_ += kBlockPageCount) {
      pages = pages_.ListPages({next_page_, kBlockPageCount}, kMaxOfferPageCount);
    }
  }
  return pages;
}

PageList OfferSweep::ListSamplePages() const {
  PageList pages;
  const uint64_t stride = pages_.GetSize() / kSampleRunCount + 1;
  uint64_t skipped_count = stride / 2;
  for (PageIndex page = 0; page < image_page_count_; page += PageSet::kWordBits) {
    skipped_count += std::popcount(pages_.GetWord(page / PageSet::kWordBits));
    if (skipped_count < stride) continue;
    skipped_count -= stride;
    const PageList run =
        pages_.ListPages({page, PageSet::kWordBits}, kMaxOfferPageCount / kSampleRunCount);
    pages.insert(pages.end(), run.begin(), run.end());
  }
  return pages;
}

}  // namespace flockfork
