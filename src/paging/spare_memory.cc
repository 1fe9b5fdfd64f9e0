#include "paging/spare_memory.h"

#include <pthread.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <utility>

#include "base/page.h"

namespace flockfork {
namespace {

// Below this share of free memory, an allocation could make the kernel reclaim the reuse cache.
constexpr uint64_t kMinFreeMemoryDivisor = 16;

// Returns null if memory is short.
HugePage AllocateResidentPage(HugePageAllocator& allocator) {
  struct sysinfo memory {};
  if (sysinfo(&memory) != 0 || memory.freeram < memory.totalram / kMinFreeMemoryDivisor)
    return nullptr;
  HugePage page = allocator.Allocate();
  if (page == nullptr) return nullptr;
  // MADV_POPULATE_WRITE would hold the lock that every mmap of this process needs.
  for (size_t offset = 0; offset < kHugePageSize; offset += kPageSize) {
    *static_cast<volatile std::byte*>(page.get() + offset) = std::byte{0};
  }
  MarkReclaimable(page);
  return page;
}

}  // namespace

SpareMemory::SpareMemory(uint64_t limit_bytes, Duration lifetime)
    : max_page_count_(limit_bytes / kHugePageSize), lifetime_(lifetime) {}

void SpareMemory::Retain(uint64_t size_bytes) {
  if (size_bytes < kHugePageSize || max_page_count_ == 0) return;
  const absl::MutexLock lock(&mutex_);
  pending_page_count_ += size_bytes / kHugePageSize;
  expiry_time_ = Clock::now() + lifetime_;
  has_changed_.NotifyOne();
  if (std::exchange(is_thread_running_, true)) return;
  thread_ = std::jthread([this](const std::stop_token& stop_token) { MaintainPages(stop_token); });
}

void SpareMemory::Release(uint64_t size_bytes) {
  std::vector<HugePage> freed_pages;  // Freed after the lock is released.
  const absl::MutexLock lock(&mutex_);
  for (; released_bytes_ < size_bytes && !huge_pages_.empty(); released_bytes_ += kHugePageSize) {
    freed_pages.push_back(std::move(huge_pages_.back()));
    huge_pages_.pop_back();
  }
  // The caller allocates the rest itself, so the same memory need not be allocated here as well.
  for (; released_bytes_ < size_bytes && pending_page_count_ > 0;
       released_bytes_ += kHugePageSize) {
    --pending_page_count_;
  }
  released_bytes_ -= std::min(released_bytes_, size_bytes);
}

uint64_t SpareMemory::GetSizeBytes() const {
  const absl::MutexLock lock(&mutex_);
  return huge_pages_.size() * kHugePageSize;
}

void SpareMemory::MaintainPages(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "ff-spare");
  std::vector<HugePage> expired_pages;  // Freed after the lock is released.
  const absl::MutexLock lock(&mutex_);
  const auto has_pending_pages = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return pending_page_count_ > 0;
  };
  while (has_changed_.WaitUntil(mutex_, expiry_time_, stop_token, has_pending_pages) &&
         !stop_token.stop_requested()) {
    --pending_page_count_;
    const bool has_room = huge_pages_.size() < max_page_count_;
    mutex_.Unlock();
    HugePage page = has_room ? AllocateResidentPage(allocator_) : nullptr;
    mutex_.Lock();
    if (page != nullptr) {
      huge_pages_.push_back(std::move(page));
    } else {
      pending_page_count_ = 0;
    }
  }
  expired_pages.swap(huge_pages_);
  is_thread_running_ = false;
}

}  // namespace flockfork
