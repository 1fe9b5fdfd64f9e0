#pragma once

#include <cstdint>

#include "transport/peer_context.h"
#include "transport/sender/offer_policy.h"

namespace flockfork {

// Selects the pages of speculative offers: first a sample of the image, and then, if the members'
// caches have enough of it, every block. See journal/warm-distribution.md.
class OfferSweep {
 public:
  OfferSweep(const PeerContext& context, const OfferPolicy& offer_policy);

  // Returns the pages of the next offer, or none if no offer is due.
  PageList TakePages();
  // Whether the sweep over every block has begun, and has yet to reach `page`.
  bool IsPagePending(PageIndex page) const {
    return next_page_ > 0 && page >= next_page_ && pages_.Contains(page) &&
           offer_policy_.AreOffersUseful();
  }

 private:
  PageList ListSamplePages() const;

  const OfferPolicy& offer_policy_;
  const uint64_t image_page_count_;
  PageSet pages_;
  uint64_t sample_page_count_ = 0;
  PageIndex next_page_ = 0;
};

}  // namespace flockfork
