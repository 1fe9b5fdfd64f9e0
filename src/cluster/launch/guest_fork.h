// One call of ff_fork: a capture of the guest, and one launch of that image.
#pragma once

#include "cluster/launch/fork_launch.h"
#include "cluster/launch/fork_request.h"

namespace flockfork {

class GuestFork {
 public:
  GuestFork(const ClusterContext& context, ForkTable& table, const GuestProcess& guest,
            ForkRequest request);

  const std::string& GetForkId() const { return launch_request_.record.fork_id(); }

  // The guest runs its checkpoint agent on `connection_fd`, and becomes member 0. Call it once.
  void CaptureAndLaunch(int connection_fd, const LaunchCallbacks& callbacks);

 private:
  // Completes the fork's record, and `summary` except for its platform.
  absl::Status InspectGuest(ImageSummary& summary);

  const ClusterContext& context_;
  ForkTable& table_;
  const GuestProcess guest_;
  const ForkRequest request_;
  LaunchRequest launch_request_;
};

}  // namespace flockfork
