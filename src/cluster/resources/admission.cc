#include "cluster/resources/admission.h"

#include <absl/strings/str_format.h>

#include "base/status.h"

namespace flockfork {
namespace {

constexpr Duration kRefusalLifetime = 15s;

bool IsOnlyStandby(const Resources& resources) {
  return resources.image_bytes > 0 && resources.clone_count == 0;
}

}  // namespace

absl::Status Admission::Allocation::Resize(const Resources& demand, const ImageIdentity& image) {
  const absl::MutexLock lock(&admission_.mutex_);
  Resources current = admission_.usage_.GetTotal();
  Resources next = ComputeUsageAfterResize(demand, image).GetTotal();
  if (next.memory_bytes > current.memory_bytes) admission_.MeasureForeignBytes();
  current.memory_bytes += admission_.foreign_bytes_;
  next.memory_bytes += admission_.foreign_bytes_;
  if (absl::Status status = CheckCapacity(admission_.capacity_, current, next); !status.ok()) {
    admission_.RecordRefusal(demand);
    return status;
  }
  FF_RETURN_IF_ERROR(CheckStandbyLimit(demand, image));
  ApplyDemand(demand, image);
  return absl::OkStatus();
}

bool Admission::Allocation::CanResize(const Resources& demand, const ImageIdentity& image) const {
  const absl::MutexLock lock(&admission_.mutex_);
  return CheckCapacity(admission_.capacity_, admission_.usage_.GetTotal(),
                       ComputeUsageAfterResize(demand, image).GetTotal())
      .ok();
}

void Admission::Allocation::ForceResize(const Resources& demand, const ImageIdentity& image) {
  const absl::MutexLock lock(&admission_.mutex_);
  ApplyDemand(demand, image);
}

HostUsage Admission::Allocation::ComputeUsageAfterResize(const Resources& demand,
                                                         const ImageIdentity& image) const {
  HostUsage usage = admission_.usage_;
  usage.RemoveResources(resources_, image_);
  usage.AddResources(demand, image);
  return usage;
}

// Placement does not see standbys, so those of several parents must leave room for a clone.
absl::Status Admission::Allocation::CheckStandbyLimit(const Resources& demand,
                                                      const ImageIdentity& image) const {
  HostUsage usage = admission_.standby_usage_;
  if (!IsOnlyStandby(demand) || resources_.image_bytes > 0) return absl::OkStatus();
  const bool is_first_standby = usage.GetTotal().image_bytes == 0;
  usage.AddResources(demand, image);
  // Standbys do not pass through the queue, so a series of them would starve that clone.
  if (Clock::now() < admission_.refusal_expiry_time_ &&
      usage.GetTotal().memory_bytes + admission_.refused_clone_bytes_ >
          admission_.capacity_.memory_bytes) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "short of memory: a waiting clone needs %d MiB", admission_.refused_clone_bytes_ >> 20));
  }
  const uint64_t max_bytes = admission_.capacity_.memory_bytes / 2;
  if (is_first_standby || usage.GetTotal().image_bytes <= max_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "short of memory: the images of several standbys are limited to %d MiB", max_bytes >> 20));
}

void Admission::Allocation::ApplyDemand(const Resources& demand, const ImageIdentity& image) {
  const uint64_t previous_bytes = admission_.usage_.GetTotal().memory_bytes;
  admission_.usage_ = ComputeUsageAfterResize(demand, image);
  if (IsOnlyStandby(resources_)) admission_.standby_usage_.RemoveResources(resources_, image_);
  if (IsOnlyStandby(demand)) admission_.standby_usage_.AddResources(demand, image);
  resources_ = demand;
  image_ = image;
  const Resources total = admission_.usage_.GetTotal();
  if (total.memory_bytes != previous_bytes) {
    admission_.on_memory_change_(total.memory_bytes - total.image_bytes +
                                 admission_.foreign_bytes_);
  }
}

void Admission::RecordRefusal(const Resources& demand) {
  if (demand.clone_count == 0 || demand.memory_bytes > capacity_.memory_bytes ||
      (demand.memory_bytes < refused_clone_bytes_ && Clock::now() < refusal_expiry_time_)) {
    return;
  }
  refused_clone_bytes_ = demand.memory_bytes;
  refusal_expiry_time_ = Clock::now() + kRefusalLifetime;
}

// A lower bound, because it takes all allocated memory for resident.
void Admission::MeasureForeignBytes() {
  const uint64_t usable_bytes = get_obtainable_bytes_() + usage_.GetTotal().memory_bytes;
  foreign_bytes_ = capacity_.memory_bytes - std::min(capacity_.memory_bytes, usable_bytes);
  foreign_bytes_ = std::max(foreign_bytes_, get_unreserved_bytes_());
}

std::shared_ptr<void> Admission::RecordExitedClone() {
  ++exited_clone_count_;
  return {this, [](Admission* admission) { --admission->exited_clone_count_; }};
}

uint32_t Admission::CountLiveClones() const {
  const uint32_t exited_count = exited_clone_count_;
  return std::max(GetUsage().clone_count, exited_count) - exited_count;
}

Resources Admission::GetUsage() const {
  const absl::MutexLock lock(&mutex_);
  return usage_.GetTotal();
}

}  // namespace flockfork
