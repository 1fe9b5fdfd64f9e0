#pragma once

#include <optional>

#include "transport/receiver/page_intake.h"
#include "transport/receiver/page_sweep.h"
#include "transport/receiver/source_view.h"

namespace flockfork {

// Fetches what the group stream does not bring by itself: hinted pages and cache misses, pages that
// the host has missed, and the rest of a standby's copy.
class BulkFetcher {
 public:
  BulkFetcher(PeerContext& context, PageIntake& intake) : context_(context), intake_(intake) {}

  // Fetches the missing pages that the group has been sent: from the helper, then from the server.
  void StartCatchUp();
  // Whether the helper is needed, and whether the server is not needed either.
  bool IsCatchingUp() const { return stage_ == Stage::kHelper; }
  bool IsCaughtUp() const { return stage_ == Stage::kCaughtUp; }

  void HandleReply(const proto::PullReply& reply);
  void Poll(const SourceView& sources, Wakeup& wakeup);

 private:
  enum class Stage { kHelper, kServer, kCaughtUp };

  void CancelUnicastSweep();
  void PollGroupSweep(const SourceView& sources, Wakeup& wakeup);
  void PollUnicastSweep(const SourceView& sources, Wakeup& wakeup);
  std::optional<PageSweep::Plan> PlanUnicastSweep(const SourceView& sources) const;
  // Advances the stage, and returns the delay before the next sweep.
  Duration FinishUnicastSweep(const SourceView& sources, PageSweep::Outcome outcome);

  PeerContext& context_;
  PageIntake& intake_;

  // Asks the server to send needed pages to the group.
  std::optional<PageSweep> group_sweep_;
  TimePoint next_group_sweep_time_;

  std::optional<PageSweep> unicast_sweep_;
  TimePoint next_unicast_sweep_time_;
  Stage stage_ = Stage::kCaughtUp;
  // With a useful cache, a sweep for digests precedes each sweep for data.
  bool has_swept_offers_ = false;
  // How many siblings have been swept since the server was lost.
  size_t swept_sibling_count_ = 0;
};

}  // namespace flockfork
