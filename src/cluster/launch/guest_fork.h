// One call of ff_fork: a capture of the guest, unless it has a retained image, and one launch of
// that image.
#pragma once

#include "cluster/launch/fork_launch.h"
#include "cluster/launch/fork_request.h"
#include "cluster/launch/guest_capture.h"

namespace flockfork {

class GuestFork {
 public:
  GuestFork(const ClusterContext& context, ForkTable& table, const GuestProcess& guest,
            ForkRequest request);

  const std::string& GetForkId() const { return launch_request_.record.fork_id(); }

  // If so, the guest does not run its checkpoint agent.
  bool HasRetainedImage() const { return retained_image_ != nullptr; }

  // The guest runs its checkpoint agent on `connection_fd`, and becomes member 0. Call it once.
  void CaptureAndLaunch(int connection_fd, const LaunchCallbacks& callbacks);
  // Replaces that call for guest_protocol::kCaptureOnly.
  absl::Status CaptureWithoutLaunch(int connection_fd);

 private:
  bool HasFlag(uint32_t flag) const { return (request_.arguments.flags & flag) != 0; }
  GuestCaptureRequest MakeCaptureRequest(int connection_fd) const;
  absl::StatusOr<SharedCapturedImage> ObtainImage(const GuestCaptureRequest& capture) const;
  // Completes the fork's record, and `summary` except for its platform.
  absl::Status InspectGuest(ImageSummary& summary);

  const ClusterContext& context_;
  ForkTable& table_;
  const GuestProcess guest_;
  const ForkRequest request_;
  LaunchRequest launch_request_;
  SharedCapturedImage retained_image_;
};

}  // namespace flockfork
