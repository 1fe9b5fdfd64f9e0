#include "cluster/host/admission.h"

#include "base/status.h"

namespace flockfork {

absl::Status Admission::Allocation::Resize(const Resources& demand) {
  const absl::MutexLock lock(&admission_.mutex_);
  if (demand.memory_bytes > resources_.memory_bytes) admission_.MeasureForeignBytes();
  FF_RETURN_IF_ERROR(CheckCapacity(demand));
  ApplyDemand(demand);
  return absl::OkStatus();
}

void Admission::Allocation::ForceResize(const Resources& demand) {
  const absl::MutexLock lock(&admission_.mutex_);
  ApplyDemand(demand);
}

absl::Status Admission::Allocation::CheckCapacity(const Resources& demand) const {
  const Resources& capacity = admission_.capacity_;
  Resources usage = admission_.usage_;
  usage.memory_bytes += admission_.foreign_bytes_;
  const auto is_short_of = [&](auto Resources::*field) {
    return demand.*field > resources_.*field &&
           usage.*field + (demand.*field - resources_.*field) > capacity.*field;
  };
  if (is_short_of(&Resources::memory_bytes)) {
    const uint64_t needed_bytes = demand.memory_bytes - resources_.memory_bytes;
    const uint64_t used_bytes = std::min(usage.memory_bytes, capacity.memory_bytes);
    return absl::ResourceExhaustedError(
        absl::StrFormat("short of memory: %d MiB needed, %d MiB free", needed_bytes >> 20,
                        (capacity.memory_bytes - used_bytes) >> 20));
  }
  if (is_short_of(&Resources::clone_count)) {
    return absl::ResourceExhaustedError(
        absl::StrFormat("short of cores: max_clone_count=%d is reached", capacity.clone_count));
  }
  if (is_short_of(&Resources::fork_count)) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "short of link capacity: max_fork_count=%d is reached", capacity.fork_count));
  }
  if (is_short_of(&Resources::buffer_bytes)) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "short of buffer memory: its limit of %d MiB is reached", capacity.buffer_bytes >> 20));
  }
  return absl::OkStatus();
}

void Admission::Allocation::ApplyDemand(const Resources& demand) {
  Resources& usage = admission_.usage_;
  const Resources previous = std::exchange(resources_, demand);
  usage.memory_bytes += demand.memory_bytes - previous.memory_bytes;
  usage.clone_count += demand.clone_count - previous.clone_count;
  usage.fork_count += demand.fork_count - previous.fork_count;
  usage.buffer_bytes += demand.buffer_bytes - previous.buffer_bytes;
  usage.image_bytes += demand.image_bytes - previous.image_bytes;
  if (demand.memory_bytes != previous.memory_bytes) {
    admission_.on_memory_change_(usage.memory_bytes - usage.image_bytes +
                                 admission_.foreign_bytes_);
  }
}

// A lower bound, because it takes all allocated memory for resident.
void Admission::MeasureForeignBytes() {
  const uint64_t usable_bytes = get_obtainable_bytes_() + usage_.memory_bytes;
  foreign_bytes_ = capacity_.memory_bytes - std::min(capacity_.memory_bytes, usable_bytes);
}

Resources Admission::GetUsage() const {
  const absl::MutexLock lock(&mutex_);
  return usage_;
}

}  // namespace flockfork
