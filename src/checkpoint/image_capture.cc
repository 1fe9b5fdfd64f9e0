#include "checkpoint/image_capture.h"

#include <sys/mman.h>

#include <future>

#include "base/thread_start.h"
#include "checkpoint/agent/agent_client.h"
#include "checkpoint/confinement/snapshot_checks.h"
#include "checkpoint/memory/loaded_libraries.h"
#include "checkpoint/memory/memory_layout.h"
#include "checkpoint/memory/startup_pages.h"
#include "checkpoint/memory/written_file_pages.h"
#include "checkpoint/process_capture.h"
#include "checkpoint/refusal.h"
#include "checkpoint/threads/futex_pages.h"
#include "checkpoint/threads/signal_frames.h"
#include "checkpoint/threads/thread_description.h"
#include "checkpoint/threads/vdso_capture.h"
#include "process/limits.h"
#include "process/platform.h"

namespace flockfork {
namespace {

constexpr Duration kMaxHashDuration = 5s;

enum class Rounding { kNone, kInward, kOutward };

RangeSet AlignHints(const std::vector<AddressRange>& hints, Rounding rounding) {
  const bool is_inward = rounding == Rounding::kInward;
  const uint64_t alignment = rounding == Rounding::kNone ? 1 : kPageSize;
  std::vector<AddressRange> ranges;
  for (const AddressRange& hint : hints) {
    if (hint.address > kUserAddressLimit || hint.size_bytes > kUserAddressLimit) continue;
    const uint64_t start = (is_inward ? RoundUp : RoundDown)(hint.address, alignment);
    const uint64_t end = (is_inward ? RoundDown : RoundUp)(hint.GetEnd(), alignment);
    if (start < end) ranges.push_back({start, end - start});
  }
  return RangeSet(std::move(ranges));
}

void DescribeSharedMappings(std::span<const GuestMapping> mappings, proto::Descriptor& descriptor) {
  std::map<const SourceFile*, proto::SharedFile*> descriptions;
  for (const GuestMapping& mapping : mappings) {
    if (!mapping.is_shared || mapping.file == nullptr || mapping.memory_file_index.has_value()) {
      continue;
    }
    proto::SharedFile*& description = descriptions[mapping.file.get()];
    if (description == nullptr) description = AddSharedFile(*mapping.file, descriptor);
    if (description == nullptr) continue;
    description->add_mapping_addresses(mapping.range.address);
    if ((mapping.protection & PROT_WRITE) != 0) description->set_is_writable(true);
  }
}

absl::Status CheckSize(const proto::Descriptor& descriptor) {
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

}  // namespace

ImageCapture::ImageCapture(CaptureRequest request, const agent_protocol::Hello& hello,
                           std::shared_ptr<const RegistrationProbes> probe, bool reads_flags)
    : request_(std::move(request)),
      hello_(hello),
      probe_(std::move(probe)),
      reads_flags_(reads_flags),
      scratch_ranges_(AlignHints(request_.scratch_ranges, Rounding::kNone)),
      mappings_(request_) {
  descriptor_.set_uid(request_.guest.uid);
}

absl::Status ImageCapture::CheckAgentCode(pid_t caller_tid) {
  return CheckTrampolines(caller_tid, hello_.trampolines);
}

absl::Status ImageCapture::OpenMappedFiles() {
  mappings_.OpenMappedFiles();
  return absl::OkStatus();
}

absl::Status ImageCapture::ListFilesAndMappings(pid_t caller_tid) {
  FF_RETURN_IF_ERROR(namespaces_.ListNamespaces(request_.guest.pid, caller_tid,
                                                *descriptor_.mutable_confinement()));
  FF_RETURN_IF_ERROR(DescribeProcessAttributes(request_.guest.pid, descriptor_));
  files_.emplace(request_, hello_.connection_fd, memory_files_, copier_, *image_);
  FF_RETURN_IF_ERROR(files_->ListFiles());
  return mappings_.ListMappings(reads_flags_, hello_.marker_address);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): a posted step owns its arguments.
absl::Status ImageCapture::ReadRobustLists(std::vector<uint64_t> head_addresses) {
  for (const uint64_t address : head_addresses) {
    robust_list_pages_[address] = FindRobustListPages(request_.guest.pid, address);
  }
  return absl::OkStatus();
}

absl::Status ImageCapture::CaptureUnfrozenState() {
  if (request_.describe_inherited_memory != nullptr) {
    FF_ASSIGN_OR_RETURN(inherited_, request_.describe_inherited_memory(hello_.marker_address));
  }
  unfetched_ranges_ = RangeSet(std::exchange(inherited_.unfetched_ranges, {}));
  FF_RETURN_IF_ERROR(mappings_.CheckPagers(*probe_, std::exchange(inherited_.userfaultfd, {})));
  mappings_.AddSharedMappings(scratch_ranges_, memory_files_);

  const TimePoint copy_start = Clock::now();
  FF_RETURN_IF_ERROR(memory_files_.CopyFiles(copier_, descriptor_));
  FF_RETURN_IF_ERROR(mappings_.CopyUnfrozenMemory(memory_files_, unfetched_ranges_, copier_));
  FF_RETURN_IF_ERROR(files_->DescribeFiles(descriptor_));
  FF_RETURN_IF_ERROR(copier_.StabilizeCopies());
  memory_files_.AddCopiedFiles(*image_, descriptor_);
  files_->AddCopiedFiles();
  copy_duration_ = Clock::now() - copy_start;
  files_.reset();
  return absl::OkStatus();
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): a posted step owns its arguments.
absl::Status ImageCapture::DescribeImage(std::shared_ptr<SnapshotProcess> snapshot) {
  absl::Status status = DescribeSnapshot(snapshot);
  if (status.ok() || absl::IsUnimplemented(status)) return status;
  // A denial can leave the process in a ptrace stop, where it does not answer.
  const TimePoint deadline = absl::IsPermissionDenied(status) ? Clock::now() : request_.deadline;
  return snapshot->IsConnectionClosed(deadline) ? request_.snapshot_exit_error : status;
}

absl::Status ImageCapture::DescribeSnapshot(const std::shared_ptr<SnapshotProcess>& snapshot) {
  const TimePoint deadline = request_.deadline;
  const bool is_clone = request_.describe_inherited_memory != nullptr;
  FF_RETURN_IF_ERROR(snapshot->Open(request_.guest, descriptor_, is_clone, deadline));
  FF_RETURN_IF_ERROR(CheckSnapshotConfinement(request_.guest, descriptor_, snapshot->GetPid(),
                                              hello_.trampolines.syscall_address, deadline));
  // The two steps use different fields of the mappings.
  const auto adopt_flags = [&] { return mappings_.AdoptSnapshotFlags(*snapshot, deadline); };
  std::future<absl::StatusOr<bool>> flags_result;
  FF_RETURN_IF_ERROR(
      TryStartThread([&] { flags_result = std::async(std::launch::async, adopt_flags); }));
  const absl::StatusOr<RangeSet> untouched_ranges =
      FindUntouchedRanges(mappings_.GetMappings(), snapshot->GetPid(), unfetched_ranges_);
  if (request_.file_time_ns != 0) namespaces_.BackdateFiles(request_.file_time_ns);
  FF_RETURN_IF_ERROR(namespaces_.CompleteDescription(
      [&](const std::string& path) { return snapshot->OpenPath(path, deadline); }, descriptor_));
  FF_ASSIGN_OR_RETURN(const bool has_all_memory, flags_result.get());
  FF_RETURN_IF_ERROR(snapshot->CheckAlive(deadline));
  if (!has_all_memory) return absl::OkStatus();
  FF_RETURN_IF_ERROR(untouched_ranges.status());

  const RangeSet hinted_ranges = AlignHints(scratch_ranges_.GetRanges(), Rounding::kInward)
                                     .Unite(FindWipedRanges(mappings_.GetMappings()));
  FF_ASSIGN_OR_RETURN(
      const RangeSet guard_ranges,
      DescribeGuardRegions(mappings_.GetMappings(), snapshot->GetPid(), descriptor_));
  const RangeSet zero_ranges = untouched_ranges->Unite(hinted_ranges).Unite(guard_ranges);
  FF_RETURN_IF_ERROR(DescribeLayout(snapshot, zero_ranges));
  // The daemon itself keeps the PID namespace of a clone.
  const bool needs_hold =
      NeedsSnapshotExitHold(request_.parent_pid != 0 ? request_.parent_pid : request_.guest.pid);
  if (!is_clone && (needs_hold || CanCgroupEndBeforeDaemon(snapshot->GetPid()))) {
    std::vector<AddressRange> ranges;
    for (const proto::MemoryExtent& extent : descriptor_.layout().memory_extents()) {
      ranges.push_back({extent.address(), extent.page_count() * kPageSize});
    }
    absl::Status status =
        snapshot->HoldAtExit(request_.guest.uid, RangeSet(std::move(ranges)).Subtract(zero_ranges));
    // Outside a container, the snapshot survives an ordinary exit of the parent without the hold.
    if (needs_hold && !status.ok()) return status;
  }
  // A seccomp filter of the guest could kill the snapshot for its vmsplice(2).
  if (descriptor_.confinement().seccomp_filters().empty()) snapshot->EnablePageHolds();
  // A page that is partly scratch differs from the snapshot's.
  const RangeSet altered_ranges =
      zero_ranges.Unite(AlignHints(scratch_ranges_.GetRanges(), Rounding::kOutward));
  FF_ASSIGN_OR_RETURN(
      origins_, PageOrigins::Describe(snapshot, mappings_.GetMappings(), altered_ranges, *image_));
  FF_RETURN_IF_ERROR(snapshot->CheckAlive(deadline));
  descriptor_.set_format_version(kDescriptorFormatVersion);
  FF_ASSIGN_OR_RETURN(*descriptor_.mutable_platform(), GetGuestPlatform(request_.guest.pid));
  is_complete_ = true;
  return CheckSize(descriptor_);
}

absl::Status ImageCapture::DescribeLayout(const std::shared_ptr<SnapshotProcess>& snapshot,
                                          const RangeSet& zero_ranges) {
  const std::vector<GuestMapping>& mappings = mappings_.GetMappings();
  DescribeMemory(mappings, snapshot, zero_ranges, RangeSet(inherited_.file_ranges), *image_,
                 descriptor_);
  image_->SetZeroBytes(scratch_ranges_.Subtract(zero_ranges));
  FF_RETURN_IF_ERROR(image_->CopySmallFiles());
  // A slow disk or file server must not make the fork time out.
  image_->HashOpenFiles(
      Clock::now() + std::min<Duration>((request_.deadline - Clock::now()) / 8, kMaxHashDuration));
  for (proto::Thread& thread : *descriptor_.mutable_threads()) {
    const std::set<uint64_t>& pages = robust_list_pages_[thread.robust_list_address()];
    thread.mutable_futex_page_addresses()->Add(pages.begin(), pages.end());
  }
  RemoveUnwritableFutexPages(mappings, descriptor_);
  MoveThreadsToPortableInstructions(descriptor_);
  FF_RETURN_IF_ERROR(MoveSignalFramesToPortableInstructions(mappings, descriptor_, *snapshot));
  FF_RETURN_IF_ERROR(AddTimeNamespaceData(*snapshot, request_.deadline, descriptor_));
  DescribeLoadedLibraries(mappings, *snapshot, request_.inherited_libraries, descriptor_);
  DescribeSharedMappings(mappings, descriptor_);

  FF_ASSIGN_OR_RETURN(const RangeSet written_ranges,
                      FindWrittenFileRanges(mappings, *snapshot, inherited_));
  FF_RETURN_IF_ERROR(AddOriginalFilePages(mappings, written_ranges.Subtract(zero_ranges), *image_));

  const auto translate = [&](const RangeSet& ranges) {
    return image_->TranslateRanges(ranges.Subtract(zero_ranges).GetRanges());
  };
  proto::ImageLayout& layout = *descriptor_.mutable_layout() = image_->GetLayout();
  *layout.mutable_prefetch_runs() =
      translate(AlignHints(request_.prefetch_ranges, Rounding::kOutward));
  *layout.mutable_written_file_runs() = translate(written_ranges);
  *layout.mutable_resume_runs() = translate(PredictResumeRanges(descriptor_));
  const RangeSet startup_ranges = PredictStartupRanges(mappings, descriptor_, *snapshot);
  *layout.mutable_startup_runs() = translate(startup_ranges);
  *layout.mutable_constant_startup_runs() =
      translate(startup_ranges.Subtract(FindVariableRanges(mappings)));
  return absl::OkStatus();
}

}  // namespace flockfork
