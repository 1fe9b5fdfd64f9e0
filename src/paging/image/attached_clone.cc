#include "paging/image/attached_clone.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <pthread.h>

#include <algorithm>
#include <utility>

#include "base/pidfd.h"
#include "base/status.h"
#include "paging/image/resume_pages.h"

namespace flockfork {
namespace {

// Each member record in etcd holds the samples.
constexpr size_t kMaxSampleCount = 48;

// Above every user address, and low enough that sums do not overflow.
constexpr uint64_t kAddressLimit = uint64_t{1} << 62;

}  // namespace

absl::StatusOr<std::unique_ptr<CloneMemory>> AttachedClone::Create(
    std::shared_ptr<ReceivedImage> image, PagerContext& context, CloneUserfaultfds userfaultfds,
    pid_t pid, int kill_pidfd, std::function<void(absl::Status)> on_failure) {
  absl::Cleanup kill_clone = [kill_pidfd] { KillProcess(kill_pidfd); };
  FF_ASSIGN_OR_RETURN(CloneHandle handle, CloneHandle::Open(pid, kill_pidfd));
  std::unique_ptr<AttachedClone> clone(new AttachedClone(std::move(image)));
  AttachedClone* self = clone.get();
  FF_ASSIGN_OR_RETURN(self->handler_,
                      FaultHandler::Create({.image = self->image_->GetHostImage(),
                                            .provider = *self->image_,

                                            .context = context,
                                            .on_failure = std::move(on_failure),
                                            .on_timer = [self] { self->RecordSample(); }},
                                           std::move(userfaultfds), std::move(handle)));
  std::move(kill_clone).Cancel();
  self->clone_space_ = &self->handler_->GetCloneSpace();
  self->image_->AddHandler(*self->handler_);
  self->handler_->Start();
  self->copy_thread_ = std::jthread([self](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "ff-page-copy");
    self->image_->DeliverEarlierPages(*self->handler_, stop_token);
  });
  return clone;
}

AttachedClone::~AttachedClone() {
  if (handler_ != nullptr) image_->RemoveHandler(*handler_);
}

void AttachedClone::Prefetch(AddressRange range) {
  if (range.size_bytes == 0 || range.address >= kAddressLimit) return;
  const uint64_t start = RoundDown(range.address, kPageSize);
  const uint64_t end =
      RoundUp(range.address + std::min(range.size_bytes, kAddressLimit), kPageSize);
  for (const Region& region : clone_space_->FindImageRegions({start, end - start})) {
    image_->PrefetchPages(region.GetPages());
  }
}

void AttachedClone::ZeroUnfetchedPages(AddressRange range) {
  if ((range.address | range.size_bytes) % kPageSize != 0 ||
      (range.address | range.size_bytes) >= kAddressLimit) {
    return;
  }
  for (const Region& region : clone_space_->FindImageRegions(range)) {
    VisitBlocks(region.GetPages(), [&](PageRange block) {
      clone_space_->ZeroMissingPages(region.ClipToPages(block).range);
    });
  }
}

absl::Status AttachedClone::InstallResumePages(const std::string& encoded) {
  return DecodeResumePages(image_->GetIndex(), encoded,
                           [this](ConstPageSpan page) { clone_space_->InstallPages(page); });
}

absl::StatusOr<InheritedMemory> AttachedClone::DescribeProcess(uint64_t marker_address) const {
  InheritedMemory memory;
  FF_ASSIGN_OR_RETURN(const auto address_space, handler_->FindAddressSpace(marker_address));
  if (address_space == nullptr) return memory;
  memory.userfaultfd.Reset(fcntl(address_space->GetUserfaultfd().GetFd(), F_DUPFD_CLOEXEC, 0));
  if (!memory.userfaultfd.IsValid()) return MakeErrnoError("duplicating a userfaultfd failed");
  // A nested fork must not take these for untouched memory.
  memory.unfetched_ranges = address_space->FindUnknownRanges();
  RegionTable file_regions;
  // A settled address space has one layer, whose regions are in order.
  for (const Region& region : address_space->FindImageRegions({0, kAddressLimit})) {
    if (region.kind == Region::Kind::kFile) {
      memory.file_ranges.push_back(region.range);
      file_regions.AssignRegion(region);
    }
    VisitRuns(
        region.GetPages(), [&](PageIndex page) { return image_->GetIndex().IsData(page); },
        [&](PageRange run) { memory.unfetched_ranges.push_back(region.ClipToPages(run).range); });
  }
  std::ranges::sort(memory.unfetched_ranges, {}, &AddressRange::address);
  for (const proto::PageRun& run : image_->GetIndex().GetLayout().written_file_runs()) {
    for (const Region& region : file_regions.FindByPage({run.first_page(), run.page_count()})) {
      memory.written_file_ranges.push_back(region.range);
    }
  }
  std::ranges::sort(memory.written_file_ranges, {}, &AddressRange::address);
  memory.read_file_page = [weak_image = std::weak_ptr(image_), regions = std::move(file_regions)](
                              uint64_t address, std::span<std::byte> destination) {
    const std::shared_ptr<ReceivedImage> image = weak_image.lock();
    const std::vector<Region> parts = regions.FindByAddress({address, kPageSize});
    return image != nullptr && !parts.empty() &&
           image->ReadPresentPage(parts.front().first_page, destination);
  };
  return memory;
}

proto::PagingSummary AttachedClone::GetSummary() const {
  proto::PagingSummary summary;
  summary.set_fault_count(clone_space_->GetPendingFaults().GetFaultCount());
  summary.set_received_bytes(image_->GetFetchedBytes());
  summary.set_reused_bytes(image_->GetReusedBytes());
  const absl::MutexLock lock(&mutex_);
  summary.mutable_samples()->Add(samples_.begin(), samples_.end());
  *summary.add_samples() = TakeSample();
  return summary;
}

proto::PagingSummary::Sample AttachedClone::TakeSample() const {
  const TimePoint now = Clock::now();
  proto::PagingSummary::Sample sample;
  sample.set_elapsed_ms(ToMicroseconds(now - start_time_) / 1000);
  sample.set_received_bytes(image_->GetFetchedBytes() + image_->GetReusedBytes());
  sample.set_stalled_ms(ToMicroseconds(clone_space_->GetPendingFaults().GetStallTime(now)) / 1000);
  return sample;
}

void AttachedClone::RecordSample() {
  const proto::PagingSummary::Sample sample = TakeSample();
  const absl::MutexLock lock(&mutex_);
  if (!samples_.empty()) {
    const proto::PagingSummary::Sample& last = samples_.back();
    if (sample.elapsed_ms() < last.elapsed_ms() + sample_interval_ms_ ||
        (sample.received_bytes() == last.received_bytes() &&
         sample.stalled_ms() == last.stalled_ms())) {
      return;
    }
  }
  if (samples_.size() == kMaxSampleCount) {
    for (size_t index = 1; index < kMaxSampleCount / 2; ++index) {
      samples_[index] = samples_[2 * index];
    }
    samples_.resize(kMaxSampleCount / 2);
    sample_interval_ms_ *= 2;
  }
  samples_.push_back(sample);
}

}  // namespace flockfork
