// Before the fork point, the sizes of the shim's allocations depend on the job's paths. On the
// program's heap they would shift the index within its pages, so that no host could reuse the pages
// of an earlier job. See journal/job-benchmark.md.
#pragma once

#include <cstddef>

namespace flockfork {

// While it exists, the thread's malloc(3) takes blocks from a static buffer, until that is full.
class PrivateHeapScope {
 public:
  PrivateHeapScope();
  PrivateHeapScope(const PrivateHeapScope&) = delete;
  ~PrivateHeapScope();
};

// Returns null outside a PrivateHeapScope, or if `size` does not fit. Blocks are never reused.
void* AllocatePrivateBlock(size_t size);
bool IsPrivateBlock(const void* pointer);
// realloc(3) for a private block.
void* CopyPrivateBlock(const void* pointer, size_t size);

}  // namespace flockfork
