#include "memory/anonymous_mapping.h"

#include <sys/mman.h>

#include "base/page.h"
#include "base/status.h"

namespace flockfork {

absl::StatusOr<AnonymousMapping> AnonymousMapping::Create(uint64_t size_bytes, PageSize page_size) {
  size_bytes = RoundUp(size_bytes, kHugePageSize);
  const uint64_t padded_bytes = size_bytes + kHugePageSize - kPageSize;
  void* memory = mmap(nullptr, padded_bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return MakeErrnoError("mmap(size_bytes=%d) failed", padded_bytes);
  const auto address = reinterpret_cast<uint64_t>(memory);
  const uint64_t head_bytes = RoundUp(address, kHugePageSize) - address;
  std::byte* start = static_cast<std::byte*>(memory) + head_bytes;
  munmap(memory, head_bytes);
  munmap(start + size_bytes, padded_bytes - head_bytes - size_bytes);
  for (const int advice : {page_size == PageSize::kHuge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE,
                           MADV_DONTFORK, MADV_DONTDUMP}) {
    madvise(start, size_bytes, advice);
  }
  AnonymousMapping mapping;
  mapping.bytes_ = {start, size_bytes};
  return mapping;
}

AnonymousMapping::~AnonymousMapping() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

}  // namespace flockfork
