#include "checkpoint/snapshot.h"

#include <absl/cleanup/cleanup.h>

#include "checkpoint/blocking_call.h"
#include "checkpoint/guest_threads.h"
#include "checkpoint/image_capture.h"
#include "checkpoint/process_capture.h"
#include "checkpoint/process_socket.h"
#include "checkpoint/tracer_threads.h"

namespace flockfork {
namespace {

// One pause of the guest, and the description of what it froze.
class CaptureAttempt {
 public:
  CaptureAttempt(const CaptureRequest& request, const agent_protocol::Hello& hello,
                 std::shared_ptr<const RegistrationProbe> probe, bool reads_flags)
      : request_(request),
        hello_(hello),
        probe_(std::move(probe)),
        capture_(std::make_shared<ImageCapture>(request, hello, reads_flags)) {}

  absl::Status Run();

  // These require that Run has succeeded.
  ImageCapture& GetCapture() const { return *capture_; }
  Duration GetPauseDuration() const { return pause_duration_; }

 private:
  absl::Status RunStep(std::function<absl::Status(ImageCapture&)> step) const;
  absl::Status CheckAgent() const;
  absl::Status PauseAndFork();

  const CaptureRequest& request_;
  const agent_protocol::Hello& hello_;
  std::shared_ptr<const RegistrationProbe> probe_;
  std::shared_ptr<ImageCapture> capture_;
  std::shared_ptr<SnapshotProcess> snapshot_;
  Duration pause_duration_{};
};

absl::Status CaptureAttempt::Run() {
  absl::Status status;
  {
    // Only the thread that attached may trace, and its exit detaches the tracees in any state.
    const TracerThread thread([&] { status = PauseAndFork(); });
  }
  FF_RETURN_IF_ERROR(status);
  return RunStep(
      [snapshot = snapshot_](ImageCapture& capture) { return capture.DescribeImage(snapshot); });
}

absl::Status CaptureAttempt::RunStep(std::function<absl::Status(ImageCapture&)> step) const {
  return RunBlockingCall(request_.guest.uid, request_.deadline + kCaptureStepGrace,
                         [capture = capture_, step = std::move(step)] { return step(*capture); });
}

absl::Status CaptureAttempt::CheckAgent() const {
  FF_ASSIGN_OR_RETURN(const pid_t pid, IdentifyAgent(request_.connection_fd, request_.deadline));
  if (pid == request_.guest.pid) return absl::OkStatus();
  return absl::PermissionDeniedError(
      absl::StrFormat("process %d uses the connection of process %d", pid, request_.guest.pid));
}

absl::Status CaptureAttempt::PauseAndFork() {
  const int connection_fd = request_.connection_fd;
  const TimePoint deadline = request_.deadline;
  proto::Descriptor& descriptor = capture_->GetDescriptor();
  FF_ASSIGN_OR_RETURN(auto threads, GuestThreads::Attach(request_.guest, hello_, deadline));
  FF_RETURN_IF_ERROR(CheckAgent());
  FF_RETURN_IF_ERROR(RunStep([](ImageCapture& capture) {
    capture.OpenMappedFiles();
    return absl::OkStatus();
  }));

  const TimePoint pause_start = Clock::now();
  FF_RETURN_IF_ERROR(threads->StopOtherThreads());
  FF_RETURN_IF_ERROR(DescribeAgentState(request_.guest.pid, connection_fd, deadline, descriptor));
  FF_RETURN_IF_ERROR(threads->DescribeThreads(descriptor));
  FF_RETURN_IF_ERROR(RunStep(
      [probe = probe_](ImageCapture& capture) { return capture.CaptureUnfrozenState(*probe); }));
  FF_RETURN_IF_ERROR(threads->ResumeCaller());
  FF_RETURN_IF_ERROR(UpdateExpiredTimers(connection_fd, deadline, descriptor));
  FF_ASSIGN_OR_RETURN(snapshot_, SnapshotProcess::Fork(connection_fd, deadline));
  threads->ResumeThreads();
  pause_duration_ = Clock::now() - pause_start;
  return absl::OkStatus();
}

absl::StatusOr<agent_protocol::Hello> ReceiveHello(const CaptureRequest& request) {
  // The version comes first, because the size of the message depends on it.
  FF_ASSIGN_OR_RETURN(const auto version,
                      ReceiveMessage<uint32_t>(request.connection_fd, request.deadline));
  if (version != agent_protocol::kVersion) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "libflockfork has capture protocol version %d and flockforkd has version %d; install the "
        "same release of both",
        version, agent_protocol::kVersion));
  }
  return ReceiveMessage<agent_protocol::Hello>(request.connection_fd, request.deadline);
}

}  // namespace

Snapshot::Snapshot() = default;
Snapshot::~Snapshot() = default;

absl::StatusOr<std::unique_ptr<Snapshot>> Snapshot::Capture(const CaptureRequest& request) {
  const absl::Cleanup finish_agent = [&] {
    const agent_protocol::Command command{agent_protocol::Opcode::kFinish};
    SetSenderReporting(request.connection_fd, false).IgnoreError();
    SendToProcess(request.connection_fd, &command, sizeof command).IgnoreError();
  };
  FF_RETURN_IF_ERROR(SetSenderReporting(request.connection_fd, true));
  FF_ASSIGN_OR_RETURN(const agent_protocol::Hello hello, ReceiveHello(request));
  const auto probe = std::make_shared<RegistrationProbe>(request.guest.pid, hello.userfaultfd);

  // Reading the mappings' flags would lengthen every pause for the sake of few guests, so those
  // that need it are paused twice. See journal/capture-pause.md.
  std::unique_ptr<Snapshot> snapshot(new Snapshot);
  for (const bool reads_flags : {false, true}) {
    CaptureAttempt attempt(request, hello, probe, reads_flags);
    FF_RETURN_IF_ERROR(attempt.Run());
    ImageCapture& capture = attempt.GetCapture();
    snapshot->pause_duration_ += attempt.GetPauseDuration();
    snapshot->copy_duration_ += capture.GetCopyDuration();
    snapshot->image_ = capture.TakeImage();
    if (snapshot->image_ == nullptr) continue;
    snapshot->descriptor_ = std::move(capture.GetDescriptor());
    return snapshot;
  }
  return absl::AbortedError("the guest's mappings changed while it was paused");
}

absl::Status Snapshot::ReadPages(PageIndex first_page, std::span<std::byte> destination) {
  return image_->ReadPages(first_page, destination);
}

}  // namespace flockfork
