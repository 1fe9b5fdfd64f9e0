#include "cluster/launch/guest_fork.h"

#include "base/status.h"
#include "base/thread_start.h"
#include "checkpoint/files/file_roots.h"
#include "cluster/container_id.h"
#include "cluster/launch/fork_record.h"
#include "cluster/launch/retained_images.h"
#include "cluster/placement/live_placement.h"
#include "cluster/placement/parent_history.h"
#include "cluster/placement/placement.h"
#include "process/platform.h"

namespace flockfork {

GuestFork::GuestFork(const ClusterContext& context, ForkTable& table, const GuestProcess& guest,
                     ForkRequest request)
    : context_(context),
      table_(table),
      guest_(guest),
      request_(std::move(request)),
      launch_request_{
          .record = MakeForkRecord(request_, guest, context.this_host),
          .timeout = std::chrono::milliseconds(request_.arguments.timeout_ms),
          .task_host_name = request_.arguments.task_host_name,
          .parent = guest,
          .ignores_drain = (request_.arguments.flags & guest_protocol::kIgnoreDrain) != 0} {
  if (HasFlag(guest_protocol::kRetainImage) && !HasFlag(guest_protocol::kCaptureOnly)) {
    retained_image_ = context.retained_images->FindCurrentImage(guest);
  }
}

void GuestFork::CaptureAndLaunch(int connection_fd, const LaunchCallbacks& callbacks) {
  GuestCaptureRequest capture = MakeCaptureRequest(connection_fd);
  launch_request_.is_nested = capture.enclosing_attempt != nullptr;
  absl::Status status = InspectGuest(capture.summary);

  // The capture runs whatever else fails, because the guest's agent waits for it.
  std::atomic<bool> has_capture_failed = false;
  const auto capture_guest = [&] {
    absl::StatusOr<SharedCapturedImage> image = ObtainImage(capture);
    has_capture_failed = !image.ok();
    return image;
  };
  PendingImage pending;
  if (absl::Status thread_status =
          TryStartThread([&] { pending.image = std::async(std::launch::async, capture_guest); });
      !thread_status.ok()) {
    capture_guest().IgnoreError();
    status = std::move(thread_status);
  }
  const auto complete_summary = [&]() -> absl::StatusOr<ImageSummary> {
    FF_RETURN_IF_ERROR(status);
    ImageSummary summary = capture.summary;
    FF_ASSIGN_OR_RETURN(summary.platform, GetGuestPlatform(guest_.pid));
    return summary;
  };
  pending.summary = complete_summary();
  launch_request_.recent_hosts = context_.parent_history.ListRecentHosts(guest_);

  LaunchCallbacks launch_callbacks = callbacks;
  launch_callbacks.is_abandoned = [&] { return has_capture_failed || callbacks.is_abandoned(); };
  LaunchFork(context_, table_, launch_request_, std::move(pending), launch_callbacks);
}

absl::Status GuestFork::CaptureWithoutLaunch(int connection_fd) {
  GuestCaptureRequest capture = MakeCaptureRequest(connection_fd);
  const absl::Status inspection = InspectGuest(capture.summary);
  FF_ASSIGN_OR_RETURN(const SharedCapturedImage image, ObtainImage(capture));
  FF_RETURN_IF_ERROR(inspection);
  proto::ForkRecord& record = launch_request_.record;
  record.set_image_bytes(CountImageBytes(image->descriptor->layout()));
  record.clear_requirements();  // Each job can state its own.
  PlacementRequest placement = MakePlacementRequest(record);
  placement.platform = image->summary.platform;
  return CheckAnyHostCanRun(context_, placement);
}

GuestCaptureRequest GuestFork::MakeCaptureRequest(int connection_fd) const {
  return {.guest = guest_,
          .fork_request = request_,
          .connection_fd = connection_fd,
          .enclosing_attempt = table_.FindEnclosingAttempt(guest_),
          .deadline = launch_request_.call_time + launch_request_.timeout};
}

absl::StatusOr<SharedCapturedImage> GuestFork::ObtainImage(
    const GuestCaptureRequest& capture) const {
  if (retained_image_ != nullptr) {
    const auto image = std::make_shared<CapturedImage>(*retained_image_);
    image->pause_duration = image->delta_duration = {};
    FF_ASSIGN_OR_RETURN(image->file_roots,
                        RenewFileRoots(*image->file_roots, request_.arguments.file_time_ns));
    return image;
  }
  FF_ASSIGN_OR_RETURN(SharedCapturedImage image, CaptureGuest(context_, capture));
  if (!HasFlag(guest_protocol::kRetainImage | guest_protocol::kCaptureOnly)) return image;
  return context_.retained_images->AddImage(guest_, GetForkId(), *image);
}

absl::Status GuestFork::InspectGuest(ImageSummary& summary) {
  proto::ForkRecord& record = launch_request_.record;
  FF_ASSIGN_OR_RETURN(const GuestSummary guest_summary, guest_.ReadSummary());
  FF_ASSIGN_OR_RETURN(*record.mutable_parent_start_id(), guest_.ReadStartId());
  FF_ASSIGN_OR_RETURN(*record.mutable_container_id(), ReadContainerId(table_, guest_));
  summary = {.command = guest_summary.command,
             .memory_bytes = guest_summary.memory_bytes,
             .affinity_key = ComputeAffinityKey(guest_.uid, guest_summary)};
  const std::shared_ptr<CloneAttempt> owning_attempt = table_.FindOwningAttempt(guest_);
  if (owning_attempt == nullptr) return absl::OkStatus();
  const SharedForkState enclosing_fork = owning_attempt->GetMember()->GetView().GetState();
  return InheritCloneHosts(enclosing_fork->record.requirements(), *record.mutable_requirements());
}

}  // namespace flockfork
