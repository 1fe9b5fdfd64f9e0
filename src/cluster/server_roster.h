// The coordinator's care for a fork's memory servers.
#pragma once

#include <optional>

#include "cluster/cluster_context.h"
#include "cluster/control_client.h"
#include "cluster/fork_image.h"

namespace flockfork {

bool HasCompleteCopy(const proto::ForkRecord& record, const proto::HostReference& server);

// Keeps two live servers listed. Not thread-safe.
class ServerRoster {
 public:
  ServerRoster(const ClusterContext& context, const ForkImage& image, ControlClient& client)
      : context_(context), image_(image), client_(client) {}

  // Removes lost servers from `record`, the successor of `state.record`, and adds a standby that it
  // has prepared. The caller writes the record.
  void UpdateServers(const ForkState& state, proto::ForkRecord& record);

 private:
  std::optional<proto::HostReference> RecruitStandby(const ForkState& state,
                                                     const proto::ForkRecord& record);

  const ClusterContext& context_;
  const ForkImage& image_;
  ControlClient& client_;
  Duration search_interval_{};
  TimePoint next_search_time_;
};

}  // namespace flockfork
