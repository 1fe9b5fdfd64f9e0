#include "transport/receiver/bulk_fetcher.h"

#include "transport/wire/pull_request.h"

namespace flockfork {
namespace {

constexpr Duration kGroupPassInterval = 10ms;
// Bounds the rate of requests at the server, whatever the size of the group.
constexpr Duration kGroupPassIntervalPerHost = 1ms;
constexpr Duration kRetryInterval = 100ms;
constexpr int kMaxRetryDoublingCount = 7;
// The timeout grows up to this, since a round trip may take longer than the default.
constexpr Duration kMaxSourceTimeout = 5s;
// A removed host that has caught up, and is not admitted within this time, catches up again.
constexpr Duration kAdmissionTimeout = 200ms;
constexpr Duration kSiblingRoundInterval = 1s;
// A removed host has caught up when a whole pass of its helper brings fewer pages.
constexpr uint64_t kMinCatchUpPageCount = 64;

}  // namespace

void BulkFetcher::StartCatchUp() {
  stage_ = Stage::kHelper;
  CancelUnicastPass();
  next_unicast_pass_time_ = context_.now;
}

uint64_t BulkFetcher::GetNeededWord(uint64_t word_index, bool is_offer) const {
  const uint64_t cacheable_word =
      context_.config.has_cached_pages ? ~page_tracker_.GetOfferedPages().GetWord(word_index) : 0;
  return page_tracker_.GetNeededPages().GetWord(word_index) &
         (is_offer ? cacheable_word : ~cacheable_word);
}

void BulkFetcher::CancelUnicastPass() {
  if (unicast_pass_) unicast_pass_->CancelRequests();
  unicast_pass_.reset();
}

void BulkFetcher::HandleReply(const proto::PullReply& reply) {
  if (unicast_pass_) unicast_pass_->HandleReply(reply);
  if (!group_pass_) return;
  if (const std::optional<proto::PullRequest> request = group_pass_->HandleReply(reply)) {
    const auto get_needed_word = [&](uint64_t index) {
      return GetNeededWord(index, request->is_offer());
    };
    for (const PageIndex page : ListPulledPages(*request, get_needed_word)) {
      page_tracker_.RemoveNeededPage(page);
    }
  }
}

void BulkFetcher::RunDueActions(const SourceView& sources, Wakeup& wakeup) {
  has_group_been_warm_ |= sources.is_group_warm;
  PollGroupPass(sources, wakeup);
  PollUnicastPass(sources, wakeup);
}

void BulkFetcher::PollGroupPass(const SourceView& sources, Wakeup& wakeup) {
  const auto start_pass = [&](bool is_offer) {
    group_pass_.emplace(
        context_,
        PullPass::Plan{
            .source = sources.server, .scope = proto::PullRequest::GROUP, .is_offer = is_offer},
        [this, is_offer](uint64_t index) { return GetNeededWord(index, is_offer); });
  };
  if (group_pass_ && group_pass_->GetPlan().source != sources.server) group_pass_.reset();
  if (!group_pass_) {
    // The group does not need the misses of a cold host among warm ones.
    if (!sources.server || sources.stream == nullptr || sources.awaits_warm_copy ||
        page_tracker_.GetNeededPages().GetSize() == 0 || !wakeup.IsDue(next_group_pass_time_)) {
      return;
    }
    start_pass(/*is_offer=*/true);
  }
  if (!group_pass_->RunDueActions(wakeup)) return;
  if (group_pass_->GetPlan().is_offer) {
    start_pass(/*is_offer=*/false);
    if (!group_pass_->RunDueActions(wakeup)) return;
  }
  group_pass_.reset();
  next_group_pass_time_ = context_.now + kGroupPassInterval +
                          static_cast<int64_t>(sources.siblings.size()) * kGroupPassIntervalPerHost;
  wakeup.RequestWakeup(next_group_pass_time_);
}

void BulkFetcher::PollUnicastPass(const SourceView& sources, Wakeup& wakeup) {
  if (sources.server) queried_sibling_count_ = 0;
  // A round misses a sibling that is unreachable, or that a group update moves in the list. Every
  // fault on a page that the serving standby lacks would then wait for its retry timeout.
  if (sources.is_standby && !page_tracker_.IsComplete() && queried_sibling_count_ > 0 &&
      queried_sibling_count_ >= sources.siblings.size()) {
    queried_sibling_count_ = 0;
    next_unicast_pass_time_ = context_.now + kSiblingRoundInterval;
  }
  // The server assigns a helper once it has learned that one is needed, if there is a sibling.
  if (stage_ == Stage::kHelper && sources.server && sources.helpers.empty() &&
      wakeup.IsDue(next_unicast_pass_time_ + kRetryInterval)) {
    stage_ = Stage::kServer;
  }
  if (stage_ == Stage::kServer && sources.stream == nullptr && !sources.helpers.empty() &&
      wakeup.IsDue(next_unicast_pass_time_ + kAdmissionTimeout)) {
    stage_ = Stage::kHelper;
  }
  std::optional<PullPass::Plan> plan = PlanUnicastPass(sources);
  if (plan)
    plan->is_offer = unicast_pass_
                         ? unicast_pass_->GetPlan().is_offer && page_tracker_.IsCacheUseful()
                         : !has_pulled_offers_ && page_tracker_.IsCacheUseful();
  if (unicast_pass_ && unicast_pass_->GetPlan() != plan) CancelUnicastPass();
  if (!unicast_pass_) {
    // A page whose offer is still being looked up would be left out of the pass for data.
    if (!plan || (has_pulled_offers_ && page_tracker_.HasFillingPages()) ||
        !wakeup.IsDue(next_unicast_pass_time_))
      return;
    unicast_pass_.emplace(
        context_, *plan,
        [this, plan = *plan](uint64_t index) {
          uint64_t word = page_tracker_.GetMissingWord(index);
          if (plan.scope == proto::PullRequest::ALL)
            word &= ~page_tracker_.GetStandbyExcludedPages().GetWord(index);
          if (plan.is_offer) word &= ~page_tracker_.GetOfferedPages().GetWord(index);
          return word;
        },
        source_timeout_);
  }
  if (!unicast_pass_->GetPlan().source) unicast_pass_->SetSources(sources.helpers);
  const std::optional<PullPass::Outcome> outcome = unicast_pass_->RunDueActions(wakeup);
  if (!outcome) return;
  next_unicast_pass_time_ = context_.now + FinishUnicastPass(sources, *outcome);
  unicast_pass_.reset();
  wakeup.RequestWakeup(next_unicast_pass_time_);
}

std::optional<PullPass::Plan> BulkFetcher::PlanUnicastPass(const SourceView& sources) const {
  using Plan = PullPass::Plan;
  if (!sources.server) {
    if (!sources.is_server_lost || queried_sibling_count_ >= sources.siblings.size()) {
      return std::nullopt;
    }
    return Plan{sources.siblings[queried_sibling_count_],
                sources.is_standby ? proto::PullRequest::ALL : proto::PullRequest::SHARED};
  }
  if (sources.is_catch_up_paused && !sources.is_group_warm) return std::nullopt;
  // A member's link also carries the group stream, on which all the others wait.
  const bool is_member = sources.stream != nullptr;
  if (stage_ == Stage::kHelper) {
    if (sources.helpers.empty()) return std::nullopt;
    return Plan{
        .scope = sources.is_group_warm ? proto::PullRequest::WARM : proto::PullRequest::SHARED,
        .is_background = is_member};
  }
  if (stage_ == Stage::kServer && is_member) {
    return Plan{*sources.server, proto::PullRequest::SHARED, /*is_background=*/true};
  }
  if (sources.is_standby && is_member && !page_tracker_.IsComplete()) {
    return Plan{*sources.server, proto::PullRequest::ALL, /*is_background=*/true};
  }
  return std::nullopt;
}

Duration BulkFetcher::FinishUnicastPass(const SourceView& sources, PullPass::Outcome outcome) {
  const bool was_offer = unicast_pass_->GetPlan().is_offer;
  has_pulled_offers_ = was_offer && outcome == PullPass::Outcome::kDone;
  if (has_pulled_offers_) return {};
  if (!sources.server) {
    ++queried_sibling_count_;
    return {};
  }
  if (outcome == PullPass::Outcome::kUnreachable) {
    source_timeout_ = std::min(2 * source_timeout_, kMaxSourceTimeout);
  }
  if (stage_ == Stage::kHelper) {
    // Each page was requested from only one of the helpers, which may have missed it too.
    const bool may_helpers_have_more =
        sources.stream == nullptr || has_group_been_warm_ || sources.helpers.size() > 1;
    const bool is_behind = may_helpers_have_more && outcome == PullPass::Outcome::kDone &&
                           unicast_pass_->GetReceivedPageCount() >= kMinCatchUpPageCount;
    if (!is_behind) stage_ = Stage::kServer;
    return {};
  }
  if (stage_ == Stage::kServer && outcome == PullPass::Outcome::kDone) {
    stage_ = Stage::kCaughtUp;
    return {};
  }
  // The server cannot read the rest of the standby's copy, for example of a file that has changed.
  const bool is_empty =
      outcome == PullPass::Outcome::kDone && unicast_pass_->GetReceivedPageCount() == 0;
  empty_pass_count_ = is_empty ? std::min(empty_pass_count_ + 1, kMaxRetryDoublingCount) : 0;
  return kRetryInterval * (1 << empty_pass_count_);
}

}  // namespace flockfork
