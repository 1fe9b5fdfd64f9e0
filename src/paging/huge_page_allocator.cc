#include "paging/huge_page_allocator.h"

#include <sys/mman.h>

#include <utility>

#include "base/page.h"

namespace flockfork {
namespace {

constexpr size_t kMappingBytes = size_t{1} << 30;

}  // namespace

void HugePageDeleter::operator()(std::byte* bytes) const {
  madvise(bytes, kHugePageSize, MADV_DONTNEED);
  const absl::MutexLock lock(&allocator->mutex_);
  allocator->free_pages_.push_back(bytes);
}

void MarkReclaimable(const HugePage& page) { madvise(page.get(), kHugePageSize, MADV_FREE); }

HugePage HugePageAllocator::Allocate() {
  const absl::MutexLock lock(&mutex_);
  if (free_pages_.empty()) {
    auto mapping = AnonymousMapping::Create(kMappingBytes, page_size_);
    if (!mapping.ok()) return nullptr;
    for (size_t offset = 0; offset < kMappingBytes; offset += kHugePageSize) {
      free_pages_.push_back(&mapping->GetBytes()[offset]);
    }
    mappings_.push_back(*std::move(mapping));
  }
  HugePage page(free_pages_.back(), {this});
  free_pages_.pop_back();
  return page;
}

}  // namespace flockfork
