#include "checkpoint/snapshot.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

#include "base/thread_start.h"
#include "checkpoint/agent/agent_client.h"
#include "checkpoint/blocking_worker.h"
#include "checkpoint/files/file_roots.h"
#include "checkpoint/image_capture.h"
#include "checkpoint/process_capture.h"
#include "checkpoint/threads/guest_threads.h"
#include "checkpoint/threads/tracer_threads.h"
#include "checkpoint/threads/vdso_capture.h"
#include "process/kernel_time.h"

namespace flockfork {
namespace {

// One pause of the guest, and the description of what it froze. A tracer thread handles the guest's
// threads, while `worker` reads its files and memory.
class CaptureAttempt {
 public:
  CaptureAttempt(const CaptureRequest& request, const agent_protocol::Hello& hello,
                 std::shared_ptr<const RegistrationProbes> probe, BlockingWorker& worker,
                 bool reads_flags)
      : request_(request),
        hello_(hello),
        worker_(worker),
        capture_(std::make_shared<ImageCapture>(request, hello, std::move(probe), reads_flags)) {}
  CaptureAttempt(const CaptureAttempt&) = delete;
  // After a failure the capture still has files open, and closing those can block.
  ~CaptureAttempt() {
    worker_.PostCall([capture = std::move(capture_)] { return absl::OkStatus(); });
  }

  absl::Status Run();

  // These require that Run has succeeded.
  ImageCapture& GetCapture() const { return *capture_; }
  Duration GetPauseDuration() const { return pause_duration_; }

 private:
  template <typename... Arguments>
  void PostStep(absl::Status (ImageCapture::*step)(Arguments...), Arguments... arguments) {
    worker_.PostCall(std::bind_front(step, capture_, std::move(arguments)...));
  }
  absl::Status WaitForSteps() { return worker_.WaitForCalls(GetStepDeadline(request_.deadline)); }
  absl::Status CheckAgent(pid_t traced_tid) const;
  absl::Status TraceGuest();
  absl::Status StopAndCapture(GuestThreads& threads);
  absl::StatusOr<std::shared_ptr<SnapshotProcess>> ForkAndResume(GuestThreads& threads);

  const CaptureRequest& request_;
  const agent_protocol::Hello& hello_;
  BlockingWorker& worker_;
  std::shared_ptr<ImageCapture> capture_;
  const timespec call_time_ = ReadClock(CLOCK_REALTIME);
  Duration pause_duration_{};
};

absl::Status CaptureAttempt::Run() {
  PostStep(&ImageCapture::OpenMappedFiles);
  absl::Status status;
  {
    // Only the thread that attached may trace, and its exit detaches the tracees in any state.
    std::optional<TracerThread> thread;
    const auto trace_guest = [&] {
      pthread_setname_np(pthread_self(), "ff-tracer");
      RunInTracerProcess(request_.deadline + kCaptureStepGrace, [&] { status = TraceGuest(); });
    };
    FF_RETURN_IF_ERROR(TryStartThread([&] { thread.emplace(trace_guest); }));
  }
  return status.ok() ? WaitForSteps() : status;
}

absl::Status CaptureAttempt::CheckAgent(pid_t traced_tid) const {
  FF_ASSIGN_OR_RETURN(const pid_t pid,
                      IdentifyAgent(request_.connection_fd, request_.deadline, traced_tid));
  if (pid == request_.guest.pid) return absl::OkStatus();
  return absl::PermissionDeniedError(
      absl::StrFormat("process %d uses the connection of process %d", pid, request_.guest.pid));
}

absl::Status CaptureAttempt::TraceGuest() {
  FF_ASSIGN_OR_RETURN(auto threads,
                      GuestThreads::Attach(request_.guest, hello_, request_.has_collapse_filter,
                                           request_.deadline));
  FF_RETURN_IF_ERROR(CheckAgent(threads->GetCallerTid()));
  PostStep(&ImageCapture::CheckAgentCode, threads->GetCallerTid());
  FF_RETURN_IF_ERROR(WaitForSteps());
  WaitForFileClock(call_time_);
  FF_RETURN_IF_ERROR(threads->AttachOtherThreads());

  const TimePoint pause_start = Clock::now();
  FF_RETURN_IF_ERROR(StopAndCapture(*threads));
  FF_ASSIGN_OR_RETURN(auto snapshot, ForkAndResume(*threads));
  pause_duration_ = Clock::now() - pause_start;

  FF_RETURN_IF_ERROR(threads->MoveDescriptions(capture_->GetDescriptor()));
  PostStep(&ImageCapture::DescribeImage, std::move(snapshot));
  return absl::OkStatus();
}

absl::Status CaptureAttempt::StopAndCapture(GuestThreads& threads) {
  FF_RETURN_IF_ERROR(threads.StopOtherThreads());
  const TimePoint clock_read_time = Clock::now();
  const auto use_agent = [&] {
    return DescribeAgentState(request_.guest.pid, threads.GetCallerTid(), request_.connection_fd,
                              request_.deadline, capture_->GetDescriptor());
  };
  FF_RETURN_IF_ERROR(threads.QueryThreads(
      use_agent, [&] { PostStep(&ImageCapture::ListFilesAndMappings, threads.GetCallerTid()); }));
  PostStep(&ImageCapture::ReadRobustLists, threads.ListRobustListAddresses());
  PostStep(&ImageCapture::CaptureUnfrozenState);
  FF_RETURN_IF_ERROR(WaitForSteps());
  *capture_->GetDescriptor().mutable_vdso() = DescribeVdso();
  // A timer whose remaining time was read later than the clocks would expire early.
  const int64_t elapsed_ns = std::chrono::nanoseconds(Clock::now() - clock_read_time).count();
  proto::Descriptor& descriptor = capture_->GetDescriptor();
  descriptor.set_monotonic_clock_ns(
      static_cast<int64_t>(static_cast<uint64_t>(descriptor.monotonic_clock_ns()) + elapsed_ns));
  descriptor.set_boot_clock_ns(
      static_cast<int64_t>(static_cast<uint64_t>(descriptor.boot_clock_ns()) + elapsed_ns));
  return absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<SnapshotProcess>> CaptureAttempt::ForkAndResume(
    GuestThreads& threads) {
  const int connection_fd = request_.connection_fd;
  FF_RETURN_IF_ERROR(threads.ResumeCaller());
  FF_RETURN_IF_ERROR(UpdateExpiredTimers(threads.ListPendingSignals(), connection_fd,
                                         request_.deadline, capture_->GetDescriptor()));
  FF_ASSIGN_OR_RETURN(auto snapshot, SnapshotProcess::StartFork(connection_fd));
  // Closing a connection with an unread answer would reset it, so the fork is always awaited.
  absl::Status status = threads.DescribeOtherThreads();
  status.Update(SnapshotProcess::WaitForFork(connection_fd, request_.deadline));
  FF_RETURN_IF_ERROR(status);
  FF_RETURN_IF_ERROR(threads.VerifyOtherSecurebits());
  FF_RETURN_IF_ERROR(threads.VerifyOtherLandlockResults());
  threads.ResumeThreads();
  return snapshot;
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

Snapshot::~Snapshot() {
  if (origins_ != nullptr) origins_->ReleaseImage();
}

absl::StatusOr<std::unique_ptr<Snapshot>> Snapshot::Capture(const CaptureRequest& request) {
  const absl::Cleanup finish_agent = [&] {
    const agent_protocol::Command command{agent_protocol::Opcode::kFinish};
    SetSenderReporting(request.connection_fd, false).IgnoreError();
    SendToProcess(request.connection_fd, &command, sizeof command).IgnoreError();
  };
  FF_RETURN_IF_ERROR(SetSenderReporting(request.connection_fd, true));
  FF_ASSIGN_OR_RETURN(const auto worker, BlockingWorker::Start(request.guest.uid));
  FF_ASSIGN_OR_RETURN(const agent_protocol::Hello hello, ReceiveHello(request));
  const auto probe = std::make_shared<RegistrationProbes>(
      RegistrationProbes{{request.guest.pid, hello.userfaultfd}});
  if (request.parent_pid != 0) {
    probe->parent.emplace(request.parent_pid, static_cast<int>(hello.parent_userfaultfd));
  }

  // Reading the mappings' flags would lengthen every pause for the sake of few guests, so those
  // that need it are paused twice. See journal/capture-pause.md.
  std::unique_ptr<Snapshot> snapshot(new Snapshot);
  for (const bool reads_flags : {false, true}) {
    CaptureAttempt attempt(request, hello, probe, *worker, reads_flags);
    FF_RETURN_IF_ERROR(attempt.Run());
    ImageCapture& capture = attempt.GetCapture();
    snapshot->pause_duration_ += attempt.GetPauseDuration();
    snapshot->copy_duration_ += capture.GetCopyDuration();
    snapshot->image_ = capture.TakeImage();
    if (snapshot->image_ == nullptr) continue;
    snapshot->origins_ = capture.GetOrigins();
    snapshot->file_roots_ = capture.GetFileRoots();
    snapshot->descriptor_ = std::move(capture.GetDescriptor());
    return snapshot;
  }
  return absl::AbortedError("the guest's mappings changed while it was paused");
}

absl::Status Snapshot::ReadPages(PageIndex first_page, std::span<std::byte> destination) {
  return image_->ReadPages(first_page, destination);
}

}  // namespace flockfork
