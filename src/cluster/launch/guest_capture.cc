#include "cluster/launch/guest_capture.h"

#include "base/random.h"
#include "base/status.h"
#include "checkpoint/delta/page_origins.h"
#include "checkpoint/snapshot.h"
#include "checkpoint/threads/parent_pause.h"
#include "cluster/guest_error.h"
#include "cluster/launch/nested_capture.h"
#include "cluster/placement/parent_history.h"
#include "config/daemon_config.h"
#include "restore/files/inherited_names.h"

namespace flockfork {
namespace {

absl::StatusOr<std::unique_ptr<Snapshot>> CaptureSnapshot(const ClusterContext& context,
                                                          const GuestCaptureRequest& request) {
  const GuestProcess& guest = request.guest;
  const guest_protocol::ForkArguments& arguments = request.fork_request.arguments;
  const bool captures_child = (arguments.flags & guest_protocol::kCallingThread) != 0;
  const bool detaches_descriptors = (arguments.flags & guest_protocol::kDetachDescriptors) != 0;
  std::optional<ParentPause> parent_pause;
  if (captures_child) {
    parent_pause.emplace(guest, static_cast<pid_t>(arguments.calling_tid),
                         arguments.query_trampoline_address, detaches_descriptors,
                         request.deadline);
  }
  FF_ASSIGN_OR_RETURN(
      const GuestProcess process,
      captures_child ? guest.IdentifyChild(request.connection_fd, request.deadline) : guest);
  CaptureRequest capture{
      .connection_fd = request.connection_fd,
      .guest = process,
      .scratch_ranges = request.fork_request.scratch_ranges,
      .prefetch_ranges = request.fork_request.prefetch_ranges,
      .deadline = request.deadline,
      .trusts_file_timestamps = context.config.trusts_file_timestamps,
      .file_time_ns = arguments.file_time_ns,
      .detaches_descriptors = detaches_descriptors,
      .detaches_shared_state = detaches_descriptors && captures_child,
      .stdout_is_result = (arguments.flags & guest_protocol::kStdoutIsResult) != 0,
      .snapshot_exit_error = MakeGuestError(ECONNRESET, kSnapshotLossReason)};
  if (captures_child) {
    capture.parent_pid = guest.pid;
    capture.parent_offsets = parent_pause->GetInitialOffsets();
  }
  if (request.enclosing_attempt != nullptr) {
    DescribeEnclosingAttempt(request.enclosing_attempt, capture);
  }
  auto snapshot = Snapshot::Capture(capture);
  absl::Status liveness = guest.CheckIsRunning();
  if (snapshot.ok()) liveness.Update(process.CheckIsRunning());
  if (snapshot.ok() && parent_pause.has_value()) liveness.Update(parent_pause->ResumeThreads());
  if (request.enclosing_attempt != nullptr) {
    liveness.Update(request.enclosing_attempt->GetProcess().VerifyInheritedState());
  }
  FF_RETURN_IF_ERROR(liveness);
  return snapshot;
}

}  // namespace

absl::StatusOr<SharedCapturedImage> CaptureGuest(const ClusterContext& context,
                                                 const GuestCaptureRequest& request) {
  const auto image = std::make_shared<CapturedImage>();
  if (request.enclosing_attempt != nullptr) {
    image->source_hold = request.enclosing_attempt->HoldNamespace();
  }
  auto result = CaptureSnapshot(context, request);
  if (absl::IsResourceExhausted(result.status())) {
    // The retained snapshot counts against the guest's limits.
    context.parent_history.RemoveParent(request.guest);
  } else if (absl::IsDeadlineExceeded(result.status())) {
    return absl::DeadlineExceededError(
        absl::StrCat(result.status().message(), "; raise timeout_ms"));
  }
  FF_ASSIGN_OR_RETURN(const std::shared_ptr<Snapshot> snapshot, std::move(result));

  const auto image_id = GenerateRandom<std::array<char, 16>>();
  image->image_id.assign(image_id.begin(), image_id.end());
  image->summary = request.summary;
  image->summary.platform = snapshot->GetDescriptor().platform();
  image->descriptor = {snapshot, &snapshot->GetDescriptor()};
  if (request.enclosing_attempt != nullptr) {
    const auto descriptor = std::make_shared<proto::Descriptor>(snapshot->GetDescriptor());
    CopyInheritedNames(request.enclosing_attempt->GetDescriptor(), *descriptor);
    image->descriptor = descriptor;
  }
  image->file_roots = snapshot->GetFileRoots();
  image->pages = snapshot;
  image->is_source_lost = [origins = snapshot->GetOrigins()] {
    return origins->HasSnapshotExited();
  };
  image->pause_duration = snapshot->GetPauseDuration();
  const TimePoint start_time = Clock::now();
  image->delta = context.parent_history.AddGeneration(request.guest, image->image_id,
                                                      snapshot->GetOrigins(), request.deadline);
  image->delta_duration = Clock::now() - start_time;
  return image;
}

}  // namespace flockfork
