#pragma once

#include <absl/synchronization/mutex.h>

#include <cstddef>
#include <memory>
#include <vector>

#include "base/anonymous_mapping.h"

namespace flockfork {

class HugePageAllocator;

struct HugePageDeleter {
  void operator()(std::byte* bytes) const;
  HugePageAllocator* allocator = nullptr;
};

// 2 MiB of an AnonymousMapping. The kernel allocates them at the first write, and gets them back
// when the pointer is destroyed.
using HugePage = std::unique_ptr<std::byte, HugePageDeleter>;

// Lets the kernel replace `page` with zeros, if it needs memory before the page's next write.
void MarkReclaimable(const HugePage& page);

// Hands out huge pages from large mappings. A mapping for each page would make every thread of the
// process wait whenever mmap or munmap waits for a neighbouring page to be cleared. Thread-safe.
// Must outlive its pages.
class HugePageAllocator {
 public:
  // With PageSize::kSmall, the kernel backs each result 4 KiB at a time.
  explicit HugePageAllocator(PageSize page_size = PageSize::kHuge) : page_size_(page_size) {}

  // Returns null if the process is out of address space.
  HugePage Allocate();

 private:
  friend HugePageDeleter;

  const PageSize page_size_;
  absl::Mutex mutex_;
  std::vector<AnonymousMapping> mappings_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::byte*> free_pages_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
