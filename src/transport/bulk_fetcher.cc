#include "transport/bulk_fetcher.h"

#include "transport/pull_request.h"

namespace flockfork {
namespace {

constexpr Duration kGroupSweepInterval = 20ms;
constexpr Duration kRetryInterval = 100ms;
// A removed host has caught up when a whole sweep of its helper brings fewer pages.
constexpr uint64_t kMinCatchUpPageCount = 64;

}  // namespace

void BulkFetcher::StartCatchUp() {
  stage_ = Stage::kHelper;
  unicast_sweep_.reset();
  next_unicast_sweep_time_ = context_.now;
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
  next_group_sweep_time_ = context_.now + kGroupSweepInterval;
  wakeup.Request(next_group_sweep_time_);
}

void BulkFetcher::PollUnicastSweep(const SourceView& sources, Wakeup& wakeup) {
  if (sources.server) swept_sibling_count_ = 0;
  // The server assigns a helper once it has learned that one is needed, if there is a sibling.
  if (stage_ == Stage::kHelper && sources.server && !sources.helper &&
      wakeup.IsDue(next_unicast_sweep_time_ + kRetryInterval)) {
    stage_ = Stage::kServer;
  }
  const std::optional<PageSweep::Plan> plan = PlanUnicastSweep(sources);
  if (unicast_sweep_ && unicast_sweep_->GetPlan() != plan) unicast_sweep_.reset();
  if (!unicast_sweep_) {
    if (!plan || !wakeup.IsDue(next_unicast_sweep_time_)) return;
    const bool is_standby_copy = plan->scope == proto::PullRequest::ALL;
    unicast_sweep_.emplace(context_, *plan, [this, is_standby_copy](uint64_t index) {
      const uint64_t excluded =
          is_standby_copy ? intake_.GetStandbyExcludedPages().GetWord(index) : 0;
      return intake_.GetMissingWord(index) & ~excluded;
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
