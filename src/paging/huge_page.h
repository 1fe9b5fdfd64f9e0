#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/page.h"

namespace flockfork {

struct HugePageUnmapper {
  void operator()(std::byte* bytes) const { munmap(bytes, kHugePageSize); }
};

// 2 MiB of aligned anonymous memory that no child process inherits and no core dump contains.
using HugePage = std::unique_ptr<std::byte, HugePageUnmapper>;

// Returns null if the process is out of address space or mappings.
inline HugePage MapHugePage() {
  constexpr size_t kPaddedSize = 2 * kHugePageSize - kPageSize;
  void* memory =
      mmap(nullptr, kPaddedSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return nullptr;
  const auto address = reinterpret_cast<uint64_t>(memory);
  const size_t head_bytes = RoundUp(address, kHugePageSize) - address;
  std::byte* bytes = static_cast<std::byte*>(memory) + head_bytes;
  munmap(memory, head_bytes);
  munmap(bytes + kHugePageSize, kPaddedSize - head_bytes - kHugePageSize);
  for (const int advice : {MADV_HUGEPAGE, MADV_DONTFORK, MADV_DONTDUMP}) {
    madvise(bytes, kHugePageSize, advice);
  }
  return HugePage(bytes);
}

}  // namespace flockfork
