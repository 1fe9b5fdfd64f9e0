// The coordinator's choice of a fork's memory servers.
#pragma once

#include <deque>
#include <optional>

#include "cluster/coordinator/coordinator_io.h"

namespace flockfork {

// Keeps two live memory servers listed. Not thread-safe.
class StandbySelector {
 public:
  StandbySelector(const CoordinatorOptions& options, CoordinatorIo& io)
      : options_(options), io_(io) {}

  // Removes lost servers from `record`, the successor of `state.record`, adds a prepared standby,
  // and sets source_loss_reason. The caller writes the record.
  void UpdateServerList(const ForkState& state, proto::ForkRecord& record, TimePoint now);
  // Takes the next step towards a standby, if the updated `record` needs one.
  void ContinueSearch(const ForkState& state, const proto::ForkRecord& record, TimePoint now);

  // True if this host may hold a standby's copy that `state` does not list yet.
  bool IsPreparingThisHost(const ForkState& state, TimePoint now) const;

 private:
  // A host that has been asked to become the standby.
  struct Preparation {
    proto::HostReference host;
    std::optional<TimePoint> listing_deadline;  // Set once the host is prepared.
  };

  HostStatus GetServerStatus(const proto::HostReference& server, const ForkState& state) const;
  void RemoveLostServers(const ForkState& state, proto::ForkRecord& record) const;
  bool NeedsStandby(const ForkState& state, const proto::ForkRecord& record) const;
  void RankCandidates(const ForkState& state, const proto::ForkRecord& record, TimePoint now);
  void PrepareNextCandidate(const ForkState& state, const proto::ForkRecord& record, TimePoint now);

  const CoordinatorOptions& options_;
  CoordinatorIo& io_;
  Duration search_interval_{};
  TimePoint next_search_time_;
  bool is_ranking_ = false;
  std::deque<proto::HostReference> candidates_;
  std::optional<Preparation> preparation_;
};

}  // namespace flockfork
