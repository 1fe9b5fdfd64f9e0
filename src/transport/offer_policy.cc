#include "transport/offer_policy.h"

#include <algorithm>

namespace flockfork {
namespace {

// Exceeds the libraries, which a host has cached whatever the rest of the image is.
constexpr uint64_t kMinAllowancePageCount = 3072;
constexpr uint64_t kDataPagesPerAllowancePage = 100;
// Equally warm hosts differ by a few pages.
constexpr uint64_t kMissCountTolerance = 64;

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

void OfferPolicy::RecordOffer(uint64_t page_count) {
  offered_count_ += page_count;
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
  sample_ = {};
}

bool OfferPolicy::AreOffersUseful() const {
  return HasCachingMember() && useless_sample_count_ < kMaxUselessSampleCount;
}

bool OfferPolicy::ShouldOfferNext() const {
  return AreOffersUseful() || (HasCachingMember() && unoffered_count_ >= kProbeIntervalPageCount);
}

OfferPolicy::MissAction OfferPolicy::HandleMisses(Endpoint member, uint64_t page_count,
                                                  absl::FunctionRef<bool(Endpoint)> is_settled) {
  const auto entry = members_.find(member);
  if (entry == members_.end()) return MissAction::kDefer;
  if (page_count == 0) return MissAction::kSendToGroup;

  // The request can be newer than the member's last status.
  const uint64_t own_miss_count = std::max(entry->second.counts.GetMissCount(), page_count);
  size_t equally_cold_count = 0;
  size_t warmer_count = 0;
  for (const auto& [endpoint, other] : members_) {
    const uint64_t miss_count = other.counts.GetMissCount();
    const uint64_t unreported_count =
        SubtractSaturating(offered_count_, other.counts.offered_count);
    if (endpoint == member || miss_count + kMissCountTolerance >= own_miss_count) {
      ++equally_cold_count;
    } else if (miss_count + unreported_count + allowance_page_count_ < own_miss_count ||
               is_settled(endpoint)) {
      ++warmer_count;
    }
  }
  if (2 * equally_cold_count > members_.size()) return MissAction::kSendToGroup;
  if (used_allowance_count_ + page_count <= allowance_page_count_) {
    used_allowance_count_ += page_count;
    return MissAction::kSendToGroup;
  }
  return 2 * warmer_count >= members_.size() ? MissAction::kRemoveMember : MissAction::kDefer;
}

}  // namespace flockfork
