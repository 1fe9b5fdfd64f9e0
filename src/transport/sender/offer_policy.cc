#include "transport/sender/offer_policy.h"

#include <algorithm>
#include <vector>

#include "transport/sender/warm_majority.h"

namespace flockfork {
namespace {

// Exceeds the libraries, which a host has cached whatever the rest of the image is.
constexpr uint64_t kMinAllowancePageCount = 3072;
constexpr uint64_t kDataPagesPerAllowancePage = 100;
// With fewer hits of speculative offers, a cache may have only the libraries.
constexpr uint64_t kMinImageHitCount = 64;
// A sibling is a better source than the group only if it lacks far fewer pages.
constexpr uint64_t kMaxMissCountRatio = 4;
constexpr uint64_t kMissCountTolerance = 64;
// When hosts lack different pages, the group is sent most of the image whatever their hit rates.
// Above the first share a host gains nothing by leaving it, and above the second offers save
// little.
constexpr double kMaxSentShareForRemoval = 0.125;
constexpr double kMaxSentShareForOffers = 0.75;

constexpr uint64_t kSamplePagesPerMember = 256;
constexpr uint64_t kMaxUselessSampleCount = 8;
constexpr uint64_t kProbeIntervalPageCount = 8192;

uint64_t SubtractSaturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace

uint64_t OfferCounts::GetMissCount() const {
  return SubtractSaturating(offered_count, reused_count);
}

OfferPolicy::OfferPolicy(uint64_t data_page_count)
    : allowance_page_count_(
          std::max(kMinAllowancePageCount, data_page_count / kDataPagesPerAllowancePage)) {}

void OfferPolicy::UpdateMember(Endpoint member, const proto::ReceiverStatus& status) {
  const OfferCounts counts{status.offered_page_count(), status.reused_page_count()};
  const auto [entry, is_new] =
      members_.try_emplace(member, Member{counts, status.has_cached_pages()});
  if (is_new && status.has_cached_pages()) ++caching_member_count_;
  entry->second.reusable_page_count = status.reusable_page_count();
  entry->second.speculative_hit_count = status.speculative_hit_count();
  OfferCounts& earlier_counts = entry->second.counts;
  if (counts.offered_count <= earlier_counts.offered_count) return;  // Statuses can be reordered.
  AddSample({counts.offered_count - earlier_counts.offered_count,
             SubtractSaturating(counts.reused_count, earlier_counts.reused_count)});
  earlier_counts = counts;
}

void OfferPolicy::RemoveMember(Endpoint member) {
  const auto entry = members_.extract(member);
  if (entry && entry.mapped().has_cached_pages) --caching_member_count_;
}

uint64_t OfferPolicy::GetWarmPageCount() const {
  std::vector<uint64_t> page_counts;
  page_counts.reserve(members_.size());
  for (const auto& [endpoint, member] : members_) {
    if (!member.is_degraded) page_counts.push_back(member.reusable_page_count);
  }
  const uint64_t healthy_page_count = FindWarmPageCount(page_counts);
  if (page_counts.size() == members_.size()) return healthy_page_count;
  // A degraded member's reusable_page_count is only a lower bound while it has unreported offers.
  // It is assumed to equal healthy_page_count, as far as those offers allow.
  for (const auto& [endpoint, member] : members_) {
    if (!member.is_degraded) continue;
    page_counts.push_back(std::clamp(healthy_page_count, member.reusable_page_count,
                                     member.reusable_page_count + CountUnreportedOffers(member)));
  }
  return FindWarmPageCount(page_counts);
}

uint64_t OfferPolicy::CountUnreportedOffers(const Member& member) const {
  return SubtractSaturating(offered_count_, member.counts.offered_count);
}

bool OfferPolicy::AreAllMembersWarm() const {
  const uint64_t min_page_count = GetMinWarmPageCount(GetWarmPageCount());
  return min_page_count > 0 && std::ranges::all_of(members_, [&](const auto& entry) {
           return entry.second.reusable_page_count >= min_page_count;
         });
}

bool OfferPolicy::HaveMostMembersHit(uint64_t page_count) const {
  const size_t member_count = std::ranges::count_if(members_, [&](const auto& entry) {
    return entry.second.speculative_hit_count >= page_count;
  });
  return 2 * member_count >= members_.size();
}

void OfferPolicy::RecordOffer(uint64_t page_count) {
  offered_count_ += page_count;
  recent_offered_count_ += page_count;
  unoffered_count_ = 0;
}

void OfferPolicy::AddSample(OfferCounts sample) {
  sample_.offered_count += sample.offered_count;
  sample_.reused_count += sample.reused_count;
  const uint64_t sample_size = kSamplePagesPerMember * members_.size();
  if (sample_.offered_count < sample_size) return;
  const bool is_useful = sample_.reused_count >= sample_.offered_count / 8;
  useless_sample_count_ =
      is_useful ? 0 : useless_sample_count_ + sample_.offered_count / sample_size;
  if (sample_.GetMissCount() <= sample_.offered_count / 32)
    recent_offered_count_ = recent_sent_count_ = 0;
  sample_ = {};
}

bool OfferPolicy::HasSentOfferedPages(double fraction) const {
  return recent_sent_count_ > allowance_page_count_ &&
         static_cast<double>(recent_sent_count_) >
             fraction * static_cast<double>(recent_offered_count_);
}

bool OfferPolicy::AreOffersUseful() const {
  return HasCachingMember() && useless_sample_count_ < kMaxUselessSampleCount &&
         !HasSentOfferedPages(kMaxSentShareForOffers);
}

bool OfferPolicy::ShouldOfferNext() const {
  return AreOffersUseful() || (HasCachingMember() && unoffered_count_ >= kProbeIntervalPageCount);
}

OfferPolicy::MissAction OfferPolicy::HandleMisses(
    Endpoint member, uint64_t page_count, absl::FunctionRef<bool(Endpoint)> has_processed_stream) {
  const MissAction action = SelectMissAction(member, page_count, has_processed_stream);
  if (action == MissAction::kSendToGroup) recent_sent_count_ += page_count;
  return action;
}

OfferPolicy::MissAction OfferPolicy::SelectMissAction(
    Endpoint member, uint64_t page_count, absl::FunctionRef<bool(Endpoint)> has_processed_stream) {
  const auto entry = members_.find(member);
  if (entry == members_.end()) return MissAction::kDefer;
  if (page_count == 0 || HasSentOfferedPages(kMaxSentShareForRemoval))
    return MissAction::kSendToGroup;

  // The request can be newer than the member's last status.
  const uint64_t own_miss_count = std::max(entry->second.counts.GetMissCount(), page_count);
  size_t equally_cold_count = 0;
  size_t warmer_count = 0;
  for (const auto& [endpoint, other] : members_) {
    const uint64_t miss_count = other.counts.GetMissCount();
    const uint64_t unreported_count = CountUnreportedOffers(other);
    if (endpoint == member || other.is_degraded ||
        kMaxMissCountRatio * miss_count + kMissCountTolerance >= own_miss_count) {
      ++equally_cold_count;
    } else if (kMaxMissCountRatio * (miss_count + unreported_count) + allowance_page_count_ <
                   own_miss_count ||
               has_processed_stream(endpoint)) {
      ++warmer_count;
    }
  }
  if (2 * equally_cold_count >= members_.size()) return MissAction::kSendToGroup;
  // Such a host lacks far more than the allowance.
  const bool lacks_image = entry->second.speculative_hit_count < kMinImageHitCount &&
                           HaveMostMembersHit(4 * kMinImageHitCount);
  if (!lacks_image && used_allowance_count_ + page_count <= allowance_page_count_) {
    used_allowance_count_ += page_count;
    return MissAction::kSendToGroup;
  }
  return 2 * warmer_count > members_.size() ? MissAction::kRemoveMember : MissAction::kDefer;
}

}  // namespace flockfork
