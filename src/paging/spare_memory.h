#pragma once

#include <absl/synchronization/mutex.h>

#include <cstdint>
#include <thread>
#include <vector>

#include "base/condition_variable.h"
#include "base/time.h"
#include "paging/huge_page_allocator.h"

namespace flockfork {

// Keeps the memory of ended clones resident for the next clone. Thread-safe.
//
// A hypervisor can take a VM's free memory back within seconds, and the first write to it then
// costs ten times as much as installing a page. So memory that a clone has just freed is allocated
// again, and each huge page of it is freed just before another clone needs one: the kernel hands
// out the most recently freed memory first. Spare memory holds only zeros, and the kernel can
// reclaim it at any time. See journal/page-landing.md.
class SpareMemory {
 public:
  // Spare memory is freed once `lifetime` has passed since the last call of Retain.
  SpareMemory(uint64_t limit_bytes, Duration lifetime);

  // Allocates `size_bytes` more in the background. Call it right after freeing that much.
  void Retain(uint64_t size_bytes);

  // Frees `size_bytes` if there are any, in whole huge pages. Call it right before allocating.
  void Release(uint64_t size_bytes);

  uint64_t GetSizeBytes() const;

 private:
  void MaintainPages(const std::stop_token& stop_token);

  const uint64_t max_page_count_;
  const Duration lifetime_;
  mutable absl::Mutex mutex_;
  ConditionVariable has_changed_;
  HugePageAllocator allocator_;
  std::vector<HugePage> huge_pages_ ABSL_GUARDED_BY(mutex_);
  uint64_t pending_page_count_ ABSL_GUARDED_BY(mutex_) = 0;  // Yet to be allocated.
  uint64_t released_bytes_ ABSL_GUARDED_BY(mutex_) =
      0;  // Freed, and not yet claimed by a call of Release.
  TimePoint expiry_time_ ABSL_GUARDED_BY(mutex_);
  bool is_thread_running_ ABSL_GUARDED_BY(mutex_) = false;
  std::jthread thread_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
