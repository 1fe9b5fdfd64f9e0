#pragma once

#include <absl/functional/function_ref.h>
#include <absl/synchronization/mutex.h>

#include <functional>

#include "cluster/resources/admission.h"

namespace flockfork {

class Generation;

// What one fork keeps on this host.
struct ForkUsage {
  bool IsStandby() const { return is_standby; }
  ImageIdentity GetImageIdentity() const { return {demand.parent_key, file_number}; }

  CloneDemand demand;
  uint64_t file_number = 0;            // See ImageIdentity.
  uint32_t clone_count = 0;            // Reserved, or released and not yet recorded as exited.
  uint32_t ended_clone_count = 0;      // Those of which only the snapshots of nested forks remain.
  uint32_t frozen_clone_count = 0;     // Those that keep only their memory.
  uint64_t frozen_unstated_bytes = 0;  // What those use beyond demand.memory_bytes.
  bool is_standby = false;
  bool has_snapshot = false;
};

// Keeps one fork's share of the host's capacity equal to its usage. Thread-safe.
class ForkAllocation {
 public:
  using Mutation = absl::FunctionRef<void(ForkUsage&)>;

  // `on_change` must not block.
  ForkAllocation(Admission& admission, std::function<void()> on_change)
      : on_change_(std::move(on_change)), allocation_(admission) {}

  // Does not wait for an update in progress.
  ForkUsage GetUsage() const;

  // Whether the host has the capacity for TryUpdateUsage.
  bool CanUpdateUsage(Mutation mutate);
  // The following can wait for image eviction. TryUpdateUsage changes nothing if the host is short.
  absl::Status TryUpdateUsage(Mutation mutate);
  void ForceUpdateUsage(Mutation mutate);
  void RemoveClone();
  // Charges the whole image if, now that it is open, it shares no file with another fork's.
  absl::Status ChargeOpenImage(const Generation& generation);

 private:
  void SetUsage(const ForkUsage& usage) ABSL_EXCLUSIVE_LOCKS_REQUIRED(operation_mutex_);

  const std::function<void()> on_change_;
  absl::Mutex operation_mutex_;
  Admission::Allocation allocation_ ABSL_GUARDED_BY(operation_mutex_);
  mutable absl::Mutex mutex_ ABSL_ACQUIRED_AFTER(operation_mutex_);
  ForkUsage usage_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
