#include "checkpoint/snapshot.h"

#include <absl/cleanup/cleanup.h>

#include <future>

#include "checkpoint/confinement.h"
#include "checkpoint/file_capture.h"
#include "checkpoint/guest_threads.h"
#include "checkpoint/limits.h"
#include "checkpoint/memory_layout.h"
#include "checkpoint/platform.h"
#include "checkpoint/process_capture.h"
#include "checkpoint/process_socket.h"
#include "checkpoint/refusal.h"
#include "checkpoint/startup_pages.h"
#include "checkpoint/tracer_threads.h"

namespace flockfork {
namespace {

enum class Rounding { kInward, kOutward };

RangeSet AlignHints(const std::vector<AddressRange>& hints, Rounding rounding) {
  const bool is_inward = rounding == Rounding::kInward;
  std::vector<AddressRange> ranges;
  for (const AddressRange& hint : hints) {
    if (hint.address > kUserAddressLimit || hint.size_bytes > kUserAddressLimit) continue;
    const uint64_t start = (is_inward ? RoundUp : RoundDown)(hint.address, kPageSize);
    const uint64_t end = (is_inward ? RoundDown : RoundUp)(hint.GetEnd(), kPageSize);
    if (start < end) ranges.push_back({start, end - start});
  }
  return RangeSet(std::move(ranges));
}

// One pause of the guest, and the description of what it froze.
class CaptureAttempt {
 public:
  CaptureAttempt(const CaptureRequest& request, const agent_protocol::Hello& hello,
                 const RegistrationProbe& probe)
      : request_(request),
        hello_(hello),
        probe_(probe),
        scratch_ranges_(AlignHints(request.scratch_ranges, Rounding::kInward)),
        mappings_(request.guest.pid) {}

  // Returns false if the attempt must be repeated with `reads_flags`. Only one thread may trace a
  // process, and its exit detaches threads in any state, so the work has a thread of its own.
  absl::StatusOr<bool> Run(bool reads_flags) {
    const auto capture = [&]() -> absl::StatusOr<bool> {
      FF_RETURN_IF_ERROR(PauseAndFork(reads_flags));
      return DescribeImage();
    };
    absl::StatusOr<bool> is_complete;
    {
      const TracerThread thread([&] { is_complete = capture(); });
    }
    return is_complete;
  }

  proto::Descriptor descriptor;
  std::unique_ptr<FrozenImage> image = std::make_unique<FrozenImage>();
  Duration pause_duration{};
  Duration copy_duration{};

 private:
  absl::Status PauseAndFork(bool reads_flags);
  absl::Status CaptureFilesAndMappings(bool reads_flags);
  CloneMemoryState GetCloneMemoryState() const;
  absl::Status OpenSnapshot();
  absl::StatusOr<bool> DescribeImage();
  absl::Status CheckSize() const;

  const CaptureRequest& request_;
  agent_protocol::Hello hello_;
  const RegistrationProbe& probe_;
  RangeSet scratch_ranges_;
  MappingCapture mappings_;
  RangeSet unfetched_ranges_;
  std::shared_ptr<SnapshotProcess> snapshot_;
};

absl::Status CaptureAttempt::PauseAndFork(bool reads_flags) {
  const int connection_fd = request_.connection_fd;
  const TimePoint deadline = request_.deadline;
  FF_ASSIGN_OR_RETURN(auto threads, GuestThreads::Attach(request_.guest, hello_, deadline));
  FF_ASSIGN_OR_RETURN(const pid_t agent_pid, IdentifyAgent(connection_fd, deadline));
  if (agent_pid != request_.guest.pid) {
    return absl::PermissionDeniedError(absl::StrFormat(
        "process %d uses the connection of process %d", agent_pid, request_.guest.pid));
  }
  mappings_.OpenMappedFiles();

  const TimePoint pause_start = Clock::now();
  FF_RETURN_IF_ERROR(threads->StopOtherThreads());
  FF_RETURN_IF_ERROR(DescribeProcess(request_.guest.pid, connection_fd, deadline, descriptor));
  FF_RETURN_IF_ERROR(threads->DescribeThreads(descriptor));
  FF_RETURN_IF_ERROR(CaptureFilesAndMappings(reads_flags));
  FF_RETURN_IF_ERROR(threads->ResumeCaller());
  FF_RETURN_IF_ERROR(UpdateExpiredTimers(connection_fd, deadline, descriptor));
  FF_ASSIGN_OR_RETURN(snapshot_, SnapshotProcess::Fork(connection_fd, deadline));
  if (threads->NeedsLandlockCheck()) {
    FF_RETURN_IF_ERROR(OpenSnapshot());
    FF_RETURN_IF_ERROR(threads->CheckLandlock(snapshot_->GetPid()));
  }
  threads->ResumeThreads();
  pause_duration = Clock::now() - pause_start;
  return absl::OkStatus();
}

absl::Status CaptureAttempt::OpenSnapshot() {
  if (snapshot_->GetPid() != 0) return absl::OkStatus();
  return snapshot_->Open(request_.guest, descriptor,
                         /*is_clone=*/request_.get_clone_memory != nullptr, request_.deadline);
}

CloneMemoryState CaptureAttempt::GetCloneMemoryState() const {
  if (request_.get_clone_memory == nullptr) return {};
  CloneMemoryState state = request_.get_clone_memory();
  // A clone's code is anonymous memory. After execve(2), no userfaultfd is that of the process.
  const GuestMapping* code = FindMapping(mappings_.GetMappings(), hello_.resume_address);
  if (code == nullptr || code->file != nullptr) state.userfaultfds.clear();
  return state;
}

absl::Status CaptureAttempt::CaptureFilesAndMappings(bool reads_flags) {
  MemoryFileTable memory_files;
  CopyBudget budget;
  FileCapture files(request_.guest.pid, hello_.connection_fd, memory_files, budget, *image);
  FF_RETURN_IF_ERROR(files.ListFiles());
  FF_RETURN_IF_ERROR(mappings_.ListMappings(reads_flags));
  CloneMemoryState clone_memory = GetCloneMemoryState();
  unfetched_ranges_ = RangeSet(std::move(clone_memory.unfetched_ranges));
  FF_RETURN_IF_ERROR(mappings_.CheckPagers(probe_, clone_memory.userfaultfds));
  mappings_.AddSharedMappings(scratch_ranges_, memory_files);

  const TimePoint copy_start = Clock::now();
  FF_RETURN_IF_ERROR(memory_files.CopyFiles(budget, *image, descriptor));
  FF_RETURN_IF_ERROR(mappings_.CopyUnfrozenMemory(memory_files, unfetched_ranges_, budget));
  copy_duration = Clock::now() - copy_start;
  return files.DescribeFiles(descriptor);
}

absl::StatusOr<bool> CaptureAttempt::DescribeImage() {
  FF_RETURN_IF_ERROR(OpenSnapshot());
  FF_RETURN_IF_ERROR(CheckLandlock(request_.guest, descriptor, snapshot_->GetPid(),
                                   hello_.trampoline_address, request_.deadline));
  // The two steps use different fields of the mappings.
  auto flags_result = std::async(std::launch::async, [this] {
    return mappings_.AdoptSnapshotFlags(*snapshot_, request_.deadline);
  });
  const std::vector<GuestMapping>& mappings = mappings_.GetMappings();
  const absl::StatusOr<RangeSet> untouched_ranges =
      FindUntouchedRanges(mappings, snapshot_->GetPid(), unfetched_ranges_);
  FF_ASSIGN_OR_RETURN(const bool is_complete, flags_result.get());
  FF_RETURN_IF_ERROR(snapshot_->CheckAlive(request_.deadline));
  if (!is_complete) return false;
  FF_RETURN_IF_ERROR(untouched_ranges.status());

  const RangeSet zero_ranges = untouched_ranges->Unite(scratch_ranges_);
  DescribeMemory(mappings, snapshot_, zero_ranges, *image, descriptor);
  FF_RETURN_IF_ERROR(image->CopySmallFiles());

  const auto translate = [&](const RangeSet& ranges) {
    return image->TranslateRanges(ranges.Subtract(zero_ranges).GetRanges());
  };
  proto::ImageLayout& layout = *descriptor.mutable_layout() = image->GetLayout();
  *layout.mutable_prefetch_runs() =
      translate(AlignHints(request_.prefetch_ranges, Rounding::kOutward));
  *layout.mutable_startup_runs() =
      translate(PredictStartupRanges(mappings, descriptor, *snapshot_));
  descriptor.set_format_version(kDescriptorFormatVersion);
  descriptor.set_uid(request_.guest.uid);
  FF_ASSIGN_OR_RETURN(*descriptor.mutable_platform(), GetGuestPlatform(request_.guest.pid));
  FF_RETURN_IF_ERROR(CheckSize());
  return true;
}

absl::Status CaptureAttempt::CheckSize() const {
  if (descriptor.layout().page_count() > kMaxImagePageCount) {
    return MakeRefusal("memory and open files span %d bytes, and the limit is %d",
                       descriptor.layout().page_count() * kPageSize,
                       kMaxImagePageCount * kPageSize);
  }
  if (descriptor.ByteSizeLong() > kMaxDescriptorBytes) {
    return MakeRefusal("the descriptor has %d bytes, and the limit is %d",
                       descriptor.ByteSizeLong(), kMaxDescriptorBytes);
  }
  return absl::OkStatus();
}

absl::StatusOr<agent_protocol::Hello> ReceiveHello(const CaptureRequest& request) {
  FF_ASSIGN_OR_RETURN(const auto hello, ReceiveMessage<agent_protocol::Hello>(request.connection_fd,
                                                                              request.deadline));
  if (hello.version != agent_protocol::kVersion) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "libflockfork has capture protocol version %d and flockforkd has version %d; install the "
        "same release of both",
        hello.version, agent_protocol::kVersion));
  }
  return hello;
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
  const RegistrationProbe probe(request.guest.pid, hello.userfaultfd);

  // Reading the mappings' flags would lengthen every pause for the sake of few guests, so those
  // that need it are paused twice. See journal/capture-pause.md.
  std::unique_ptr<Snapshot> snapshot(new Snapshot);
  for (const bool reads_flags : {false, true}) {
    CaptureAttempt attempt(request, hello, probe);
    FF_ASSIGN_OR_RETURN(const bool is_complete, attempt.Run(reads_flags));
    snapshot->pause_duration_ += attempt.pause_duration;
    snapshot->copy_duration_ += attempt.copy_duration;
    if (!is_complete) continue;
    snapshot->descriptor_ = std::move(attempt.descriptor);
    snapshot->image_ = std::move(attempt.image);
    return snapshot;
  }
  return absl::AbortedError("the guest's mappings changed while it was paused");
}

absl::Status Snapshot::ReadPages(PageIndex first_page, std::span<std::byte> destination) {
  return image_->ReadPages(first_page, destination);
}

}  // namespace flockfork
