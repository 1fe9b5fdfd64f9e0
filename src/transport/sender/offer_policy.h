#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>

#include "proto/transport.pb.h"
#include "transport/peer_group.h"

namespace flockfork {

struct OfferCounts {
  uint64_t offered_count = 0;
  uint64_t reused_count = 0;

  void AddOffers(bool is_reused, uint64_t page_count = 1) {
    offered_count += page_count;
    reused_count += is_reused ? page_count : 0;
  }
  uint64_t GetMissCount() const;
};

// The server's view of the members' reuse caches. Decides whether pages are offered before they are
// sent, and whether the group is sent what one member misses. See journal/page-compression.md.
class OfferPolicy {
 public:
  enum class MissAction {
    kSendToGroup,
    kDefer,         // Too few members have reported on the same offers.
    kRemoveMember,  // Most members have the pages, so the host should copy them from one.
  };

  explicit OfferPolicy(uint64_t data_page_count);

  // Adds the member if it is new.
  void UpdateMember(Endpoint member, const proto::ReceiverStatus& status);
  void RemoveMember(Endpoint member);
  // A degraded member is no source for a sibling, and no decision waits for its reports.
  void SetDegraded(Endpoint member, bool is_degraded) {
    members_.at(member).is_degraded = is_degraded;
  }
  void RecordOffer(uint64_t page_count);
  void RecordUnofferedPages(uint64_t page_count) { unoffered_count_ += page_count; }

  bool HasCachingMember() const { return caching_member_count_ > 0; }

  uint64_t GetOfferedPageCount() const { return offered_count_; }
  // See FindWarmPageCount.
  uint64_t GetWarmPageCount() const;
  bool AreAllMembersWarm() const;
  // Whether speculative offers have found `page_count` pages in at least half of the caches.
  bool HaveMostMembersHit(uint64_t page_count) const;

  // Whether recent offers have saved enough data to be worth a second read and a request.
  bool AreOffersUseful() const;

  // Returns whether the next bulk frame should be an offer. While offers are not useful, a few are
  // still made, to detect a cached part of the image.
  bool ShouldOfferNext() const;

  // `member` asks for `page_count` offered pages that are not scheduled as data.
  // `has_processed_stream` tells whether a member has processed the whole stream.
  MissAction HandleMisses(Endpoint member, uint64_t page_count,
                          absl::FunctionRef<bool(Endpoint)> has_processed_stream);

 private:
  struct Member {
    OfferCounts counts;
    bool has_cached_pages = false;
    bool is_degraded = false;
    uint64_t reusable_page_count = 0;
    uint64_t speculative_hit_count = 0;
  };

  uint64_t CountUnreportedOffers(const Member& member) const;
  void AddSample(OfferCounts sample);
  MissAction SelectMissAction(Endpoint member, uint64_t page_count,
                              absl::FunctionRef<bool(Endpoint)> has_processed_stream);

  // Whether the group has been sent more than `fraction` of the recent offers as data.
  bool HasSentOfferedPages(double fraction) const;

  // The group is sent this many pages that only a minority may lack, before any host is removed.
  const uint64_t allowance_page_count_;
  uint64_t used_allowance_count_ = 0;

  absl::flat_hash_map<Endpoint, Member> members_;
  size_t caching_member_count_ = 0;
  uint64_t offered_count_ = 0;
  uint64_t unoffered_count_ = 0;  // Sent as data since the last offer.
  // Since the last sample in which nearly every offer hit.
  uint64_t recent_offered_count_ = 0;
  uint64_t recent_sent_count_ = 0;
  OfferCounts sample_;  // Summed over the members.
  uint64_t useless_sample_count_ = 0;
};

}  // namespace flockfork
