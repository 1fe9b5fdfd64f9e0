// Bounds the daemon's memory that holds a guest's data.
#pragma once

#include <absl/synchronization/mutex.h>

#include <optional>
#include <utility>

#include "base/condition_variable.h"
#include "cluster/member/wait_limit.h"
#include "cluster/resources/admission.h"

namespace flockfork {

// Whether RLIMIT_AS, RLIMIT_DATA and the overcommit policy allow `size_bytes` more. A failed
// allocation inside gRPC aborts the daemon.
bool CanGrowHeap(uint64_t size_bytes);

// One member's buffers of one kind. Less than kAllowanceBytes is always granted, so no member
// depends on another. More comes from the host's Resources::buffer_bytes. Thread-safe.
class BufferAccount {
 public:
  static constexpr uint64_t kAllowanceBytes = 1 << 20;

  // Returns its bytes to the account, which must outlive it.
  class Charge {
   public:
    Charge() = default;
    Charge(BufferAccount& account, uint64_t size_bytes)
        : account_(&account), size_bytes_(size_bytes) {}
    Charge(Charge&& other) noexcept { *this = std::move(other); }
    Charge& operator=(Charge&& other) noexcept;
    ~Charge();

   private:
    BufferAccount* account_ = nullptr;
    uint64_t size_bytes_ = 0;
  };

  explicit BufferAccount(Admission& admission) : allocation_(admission) {}

  std::optional<Charge> TryCharge(uint64_t size_bytes);
  // An account within its allowance gets one buffer of any size, so this waits only for the
  // account's own buffers.
  absl::StatusOr<Charge> WaitForCharge(uint64_t size_bytes, const WaitLimit& limit);
  // Whether the account is within its allowance, or the host has room for more.
  bool CanGrow();
  // For a buffer of which the caller holds at most one.
  Charge ForceCharge(uint64_t size_bytes);

 private:
  // Returns false, without effect, if the host is short and `is_forced` is false.
  bool SetUsedBytes(uint64_t used_bytes, bool is_forced) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  absl::Mutex mutex_;
  ConditionVariable charge_ended_;
  uint64_t used_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  Admission::Allocation allocation_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
