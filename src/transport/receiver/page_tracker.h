#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>

#include "transport/peer_context.h"
#include "transport/sender/offer_policy.h"
#include "transport/wire/frame.h"

namespace flockfork {

// Passes received frames to the sink on worker threads, and tracks which pages the host has.
class PageTracker {
 public:
  explicit PageTracker(PeerContext& context);

  // `is_blocking` tells whether a clone waits for a page. Returns whether one did.
  bool HandleFrame(ByteBuffer encoded, DatagramKind stream_kind,
                   absl::FunctionRef<bool(PageIndex)> is_blocking);
  void ForgetPages(PageRange range);
  void AddStandbyPages(PageRange range);

  // Marks the missing pages of `range` as needed.
  void AddNeededPages(PageRange range);
  void RemoveNeededPage(PageIndex page) { needed_pages_.Erase(page); }
  // Missing pages that were hinted, or offered to the group and not in the cache.
  const PageSet& GetNeededPages() const { return needed_pages_; }

  // Whether `page` has to be fetched: it is a data page that has not been passed to the sink.
  bool IsMissing(PageIndex page) const;
  // Whether the sink is looking for `page` in its cache.
  bool IsFilling(PageIndex page) const { return filling_pages_.Contains(page); }
  // Whether an offer of `page` is likely to make its data unnecessary.
  bool IsCacheable(PageIndex page) const {
    return IsCacheUseful() && !offered_pages_.Contains(page);
  }
  bool IsCacheUseful() const;
  // Whether offers can save this host a transfer.
  bool AcceptsOffers() const { return context_.config.has_cached_pages || has_partial_blocks_; }
  // Whether the block of `page` is so nearly reusable that the rest is fetched without a fault.
  bool IsInReusableBlock(PageIndex page) const;
  // The most pages that the host can have once the group's offers of `offered_count` pages have
  // been looked up.
  uint64_t GetMaxPresentCount(uint64_t offered_count) const;
  bool HasFillingPages() const { return filling_pages_.GetSize() > 0; }
  const PageSet& GetOfferedPages() const { return offered_pages_; }
  // The pages in one bitmap word that are missing and not being filled.
  uint64_t GetMissingWord(uint64_t word_index) const;
  const PageSet& GetStandbyExcludedPages() const { return standby_excluded_pages_; }

  bool IsComplete() const { return absent_required_count_ == 0; }
  uint64_t GetBacklogBytes() const { return backlog_bytes_; }
  // Of the group stream alone, whose offers are the same for all members. Every page counts as
  // reused unless the host requests it.
  const OfferCounts& GetGroupOfferCounts() const { return group_offer_counts_; }
  uint64_t GetSpeculativeHitCount() const { return speculative_hit_count_; }

 private:
  struct Delivery;

  void SubmitDelivery(const std::shared_ptr<Delivery>& delivery, bool is_urgent);
  void FinishDelivery(const Delivery& delivery);
  void FinishSpeculativeOffer(const Delivery& delivery);
  void FinishOffer(PageIndex page, DatagramKind stream_kind, bool is_filled);
  void MarkPagePresent(PageIndex page);

  PeerContext& context_;
  PageSet standby_excluded_pages_;
  PageSet arrived_pages_;  // Present, or on their way to the sink.
  PageSet filling_pages_;
  PageSet offered_pages_;
  PageSet needed_pages_;
  uint64_t absent_required_count_ = 0;
  uint64_t backlog_bytes_ = 0;
  OfferCounts offer_counts_;
  OfferCounts group_offer_counts_;
  uint64_t speculative_hit_count_ = 0;
  bool has_partial_blocks_ = false;
};

}  // namespace flockfork
