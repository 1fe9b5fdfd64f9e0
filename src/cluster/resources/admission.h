// Accounts for the capacity of this host. Each host is the authority on its own capacity.
#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>

#include "base/time.h"
#include "cluster/placement/capacity.h"

namespace flockfork {

// Thread-safe.
class Admission {
 public:
  // The resources of one fork on this host. They return to the host when it is destroyed.
  class Allocation {
   public:
    explicit Allocation(Admission& admission) : admission_(admission) {}
    Allocation(const Allocation&) = delete;
    Allocation& operator=(const Allocation&) = delete;
    // An empty one waits for no eviction, because the thread of a heartbeat can destroy it.
    ~Allocation() {
      if (resources_ != Resources{}) ForceResize({});
    }

    // Changes the allocation to `demand`. Shrinking always succeeds. If the host is short, returns
    // ResourceExhausted with the name of the resource and changes nothing.
    absl::Status Resize(const Resources& demand, const ImageIdentity& image = {});

    // Whether `demand` fits beside the other allocations.
    bool CanResize(const Resources& demand, const ImageIdentity& image) const;

    // Like Resize, for resources that are in use already and so cannot be refused.
    void ForceResize(const Resources& demand, const ImageIdentity& image = {});

   private:
    HostUsage ComputeUsageAfterResize(const Resources& demand, const ImageIdentity& image) const
        ABSL_EXCLUSIVE_LOCKS_REQUIRED(admission_.mutex_);
    absl::Status CheckStandbyLimit(const Resources& demand, const ImageIdentity& image) const
        ABSL_EXCLUSIVE_LOCKS_REQUIRED(admission_.mutex_);
    void ApplyDemand(const Resources& demand, const ImageIdentity& image)
        ABSL_EXCLUSIVE_LOCKS_REQUIRED(admission_.mutex_);

    Admission& admission_;
    Resources resources_;
    ImageIdentity image_;
  };

  // `on_memory_change` receives, after each change and in order, the part of capacity.memory_bytes
  // that is allocated for anything but images, or held by other processes. `get_obtainable_bytes`
  // returns the memory that is free or that the kernel or the pager can reclaim, which accounts for
  // those processes, such as a parent that is loading its index. `get_unreserved_bytes` returns
  // what running clones need beyond their allocations.
  Admission(
      const Resources& capacity, std::function<void(uint64_t)> on_memory_change,
      std::function<uint64_t()> get_obtainable_bytes,
      std::function<uint64_t()> get_unreserved_bytes = [] { return 0; })
      : capacity_(capacity),
        on_memory_change_(std::move(on_memory_change)),
        get_obtainable_bytes_(std::move(get_obtainable_bytes)),
        get_unreserved_bytes_(std::move(get_unreserved_bytes)) {}

  Resources GetUsage() const;

  // While the result exists, one clone still holds its resources although its exit can be recorded.
  std::shared_ptr<void> RecordExitedClone();
  // Returns the load that a coordinator can expect from the records.
  uint32_t CountLiveClones() const;

 private:
  void RecordRefusal(const Resources& demand) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void MeasureForeignBytes() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const Resources capacity_;
  const std::function<void(uint64_t)> on_memory_change_;
  const std::function<uint64_t()> get_obtainable_bytes_;
  const std::function<uint64_t()> get_unreserved_bytes_;
  std::atomic<uint32_t> exited_clone_count_ = 0;
  mutable absl::Mutex mutex_;
  HostUsage usage_ ABSL_GUARDED_BY(mutex_);
  HostUsage standby_usage_ ABSL_GUARDED_BY(mutex_);  // The part for images without a clone.
  // The memory of the largest clone that this host has refused recently, and that may return.
  uint64_t refused_clone_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint refusal_expiry_time_ ABSL_GUARDED_BY(mutex_);
  uint64_t foreign_bytes_ ABSL_GUARDED_BY(mutex_) =
      0;  // Of the capacity, held by other processes at the last admission.
};

}  // namespace flockfork
