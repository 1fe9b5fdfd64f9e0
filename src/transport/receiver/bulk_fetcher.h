#pragma once

#include <optional>

#include "transport/receiver/page_tracker.h"
#include "transport/receiver/pull_pass.h"
#include "transport/receiver/source_view.h"

namespace flockfork {

// Fetches what the group stream does not bring by itself: hinted pages and cache misses, pages that
// the host has missed, and the rest of a standby's copy.
class BulkFetcher {
 public:
  BulkFetcher(PeerContext& context, PageTracker& page_tracker)
      : context_(context), page_tracker_(page_tracker) {}

  // Fetches the missing pages that the group has been sent: from helpers, then from the server.
  void StartCatchUp();
  // Whether helpers are needed, and whether the server is not needed either.
  bool IsCatchingUp() const { return stage_ == Stage::kHelper; }
  bool IsCaughtUp() const { return stage_ == Stage::kCaughtUp; }

  void HandleReply(const proto::PullReply& reply);
  void RunDueActions(const SourceView& sources, Wakeup& wakeup);

 private:
  enum class Stage { kHelper, kServer, kCaughtUp };

  // The needed pages that the group is to be offered if `is_offer`, and otherwise sent.
  uint64_t GetNeededWord(uint64_t word_index, bool is_offer) const;
  void CancelUnicastPass();
  void PollGroupPass(const SourceView& sources, Wakeup& wakeup);
  void PollUnicastPass(const SourceView& sources, Wakeup& wakeup);
  std::optional<PullPass::Plan> PlanUnicastPass(const SourceView& sources) const;
  // Advances the stage, and returns the delay before the next pass.
  Duration FinishUnicastPass(const SourceView& sources, PullPass::Outcome outcome);

  PeerContext& context_;
  PageTracker& page_tracker_;

  // Asks the server to send needed pages to the group.
  std::optional<PullPass> group_pass_;
  TimePoint next_group_pass_time_;

  std::optional<PullPass> unicast_pass_;
  TimePoint next_unicast_pass_time_;
  Duration source_timeout_ = PullPass::kDefaultSourceTimeout;
  int empty_pass_count_ = 0;  // Successive ones for the standby's copy.
  Stage stage_ = Stage::kCaughtUp;
  // With a useful cache, a pass for digests precedes each pass for data.
  bool has_pulled_offers_ = false;
  // The helpers of such a group may have found further pages in their caches during a pass.
  bool has_group_been_warm_ = false;
  // How many siblings have been queried since the server was lost.
  size_t queried_sibling_count_ = 0;
};

}  // namespace flockfork
