// The coordinator's care for a fork's memory servers.
#pragma once

#include <deque>
#include <optional>

#include "cluster/cluster_context.h"
#include "cluster/control/control_client.h"
#include "cluster/fork_image.h"

namespace flockfork {

bool IsListedServer(const proto::ForkRecord& record, const proto::HostReference& host);
bool HasCompleteCopy(const proto::ForkRecord& record, const proto::HostReference& server);

// Keeps two live servers listed. Not thread-safe.
class ServerRoster {
 public:
  ServerRoster(const ClusterContext& context, const ForkImage& image, const std::string& fork_id,
               uint64_t epoch)
      : context_(context), image_(image), client_(context.channels, fork_id, epoch) {}

  // Removes lost servers from `record`, the successor of `state.record`, and adds a standby that it
  // has prepared. The caller writes the record. A search for a standby continues over several
  // calls, so that a host that does not answer delays no other duty of the coordinator.
  void UpdateServers(const ForkState& state, proto::ForkRecord& record);

 private:
  bool IsLive(const proto::HostReference& server, const ForkState& state) const;
  void RemoveLostServers(const ForkState& state, proto::ForkRecord& record) const;
  void StartSearch(const ForkState& state, const proto::ForkRecord& record);
  void AskNextCandidate(const ForkState& state, const proto::ForkRecord& record);

  const ClusterContext& context_;
  const ForkImage& image_;
  Duration search_interval_{};
  TimePoint next_search_time_;
  std::deque<proto::HostReference> candidates_;
  bool is_call_pending_ = false;
  std::optional<proto::HostReference> prepared_standby_;
  ControlClient client_;  // Last, because its callbacks refer to the members above.
};

}  // namespace flockfork
