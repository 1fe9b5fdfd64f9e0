// Turns a running guest into a CapturedImage. It involves neither etcd nor another host.
#pragma once

#include "cluster/cluster_context.h"
#include "cluster/guest_process.h"
#include "cluster/launch/captured_image.h"
#include "cluster/launch/fork_request.h"

namespace flockfork {

class CloneAttempt;

struct GuestCaptureRequest {
  const GuestProcess& guest;
  const ForkRequest& fork_request;
  int connection_fd = -1;                           // The guest runs its checkpoint agent on it.
  std::shared_ptr<CloneAttempt> enclosing_attempt;  // Set if the guest is a clone.
  ImageSummary summary;                             // The capture adds the platform.
  TimePoint deadline;
};

// Whatever the outcome, the guest's agent has been told to return. See Snapshot::Capture.
absl::StatusOr<SharedCapturedImage> CaptureGuest(const ClusterContext& context,
                                                 const GuestCaptureRequest& request);

}  // namespace flockfork
