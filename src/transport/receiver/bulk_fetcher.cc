#include "transport/receiver/bulk_fetcher.h"

#include "transport/wire/pull_request.h"

namespace flockfork {
namespace {

constexpr Duration kGroupSweepInterval = 10ms;
// Bounds the rate of requests at the server, whatever the size of the group.
constexpr Duration kGroupSweepIntervalPerHost = 1ms;
constexpr Duration kRetryInterval = 100ms;
// A removed host has caught up when a whole sweep of its helper brings fewer pages.
constexpr uint64_t kMinCatchUpPageCount = 64;

}  // namespace

void BulkFetcher::StartCatchUp() {
  stage_ = Stage::kHelper;
  CancelUnicastSweep();
  next_unicast_sweep_time_ = context_.now;
}

void BulkFetcher::CancelUnicastSweep() {
  if (unicast_sweep_) unicast_sweep_->CancelRequests();
  unicast_sweep_.reset();
}

void BulkFetcher::HandleReply(const proto::PullReply& reply) {
  if (unicast_sweep_) unicast_sweep_->HandleReply(reply);
  if (!group_sweep_) return;
  if (const std::optional<proto::PullRequest> request = group_sweep_->HandleReply(reply)) {
    const auto get_needed_word = [&](uint64_t index) {
      return intake_.GetNeededPages().GetWord(index);
    };
    for (const PageIndex page : ListPulledPages(*request, get_needed_word)) {
      intake_.RemoveNeededPage(page);
    }
  }
}

void BulkFetcher::Poll(const SourceView& sources, Wakeup& wakeup) {
  PollGroupSweep(sources, wakeup);
  PollUnicastSweep(sources, wakeup);
}

void BulkFetcher::PollGroupSweep(const SourceView& sources, Wakeup& wakeup) {
  if (group_sweep_ && group_sweep_->GetPlan().source != sources.server) group_sweep_.reset();
  if (!group_sweep_) {
    // A removed host may be a cold one among warm ones, whose misses the group does not need.
    if (!sources.server || sources.stream == nullptr || intake_.GetNeededPages().GetSize() == 0 ||
        !wakeup.IsDue(next_group_sweep_time_)) {
      return;
    }
    group_sweep_.emplace(
        context_, PageSweep::Plan{*sources.server, proto::PullRequest::GROUP},
        [this](uint64_t index) { return intake_.GetNeededPages().GetWord(index); });
  }
  if (!group_sweep_->Poll(wakeup)) return;
  group_sweep_.reset();
  next_group_sweep_time_ =
      context_.now + kGroupSweepInterval +
      static_cast<int64_t>(sources.siblings.size()) * kGroupSweepIntervalPerHost;
  wakeup.Request(next_group_sweep_time_);
}

void BulkFetcher::PollUnicastSweep(const SourceView& sources, Wakeup& wakeup) {
  if (sources.server) swept_sibling_count_ = 0;
  // The server assigns a helper once it has learned that one is needed, if there is a sibling.
  if (stage_ == Stage::kHelper && sources.server && !sources.helper &&
      wakeup.IsDue(next_unicast_sweep_time_ + kRetryInterval)) {
    stage_ = Stage::kServer;
  }
  std::optional<PageSweep::Plan> plan = PlanUnicastSweep(sources);
  if (plan)
    plan->is_offer = unicast_sweep_ ? unicast_sweep_->GetPlan().is_offer && intake_.IsCacheUseful()
                                    : !has_swept_offers_ && intake_.IsCacheUseful();
  if (unicast_sweep_ && unicast_sweep_->GetPlan() != plan) CancelUnicastSweep();
  if (!unicast_sweep_) {
    // A page whose offer is still being looked up would be left out of the sweep for data.
    if (!plan || (has_swept_offers_ && intake_.HasFillingPages()) ||
        !wakeup.IsDue(next_unicast_sweep_time_))
      return;
    unicast_sweep_.emplace(context_, *plan, [this, plan = *plan](uint64_t index) {
      uint64_t word = intake_.GetMissingWord(index);
      if (plan.scope == proto::PullRequest::ALL)
        word &= ~intake_.GetStandbyExcludedPages().GetWord(index);
      if (plan.is_offer) word &= ~intake_.GetOfferedPages().GetWord(index);
      return word;
    });
  }
  const std::optional<PageSweep::Outcome> outcome = unicast_sweep_->Poll(wakeup);
  if (!outcome) return;
  next_unicast_sweep_time_ = context_.now + FinishUnicastSweep(sources, *outcome);
  unicast_sweep_.reset();
  wakeup.Request(next_unicast_sweep_time_);
}

std::optional<PageSweep::Plan> BulkFetcher::PlanUnicastSweep(const SourceView& sources) const {
  using Plan = PageSweep::Plan;
  if (!sources.server) {
    if (!sources.is_server_lost || swept_sibling_count_ >= sources.siblings.size()) {
      return std::nullopt;
    }
    return Plan{sources.siblings[swept_sibling_count_],
                sources.is_standby ? proto::PullRequest::ALL : proto::PullRequest::SHARED};
  }
  // A member's link also carries the group stream, on which all the others wait.
  const bool is_member = sources.stream != nullptr;
  if (stage_ == Stage::kHelper) {
    if (!sources.helper) return std::nullopt;
    return Plan{*sources.helper, proto::PullRequest::SHARED, /*is_background=*/is_member};
  }
  if (stage_ == Stage::kServer && is_member) {
    return Plan{*sources.server, proto::PullRequest::SHARED, /*is_background=*/true};
  }
  if (sources.is_standby && is_member && !intake_.IsComplete()) {
    return Plan{*sources.server, proto::PullRequest::ALL, /*is_background=*/true};
  }
  return std::nullopt;
}

Duration BulkFetcher::FinishUnicastSweep(const SourceView& sources, PageSweep::Outcome outcome) {
  const bool was_offer = unicast_sweep_->GetPlan().is_offer;
  has_swept_offers_ = was_offer && outcome == PageSweep::Outcome::kDone;
  if (has_swept_offers_) return {};
  if (!sources.server) {
    ++swept_sibling_count_;
    return {};
  }
  if (stage_ == Stage::kHelper) {
    const bool is_behind = sources.stream == nullptr && outcome == PageSweep::Outcome::kDone &&
                           unicast_sweep_->GetReceivedPageCount() >= kMinCatchUpPageCount;
    if (!is_behind) stage_ = Stage::kServer;
    return {};
  }
  if (stage_ == Stage::kServer && outcome == PageSweep::Outcome::kDone) {
    stage_ = Stage::kCaughtUp;
    return {};
  }
  return kRetryInterval;
}

}  // namespace flockfork
