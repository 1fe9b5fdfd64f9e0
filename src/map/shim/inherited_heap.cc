#include "map/shim/inherited_heap.h"

#include <malloc.h>
#include <sys/mman.h>

#include <cstdlib>

#include "base/next_definition.h"
#include "base/page.h"
#include "map/shim/runtime/private_heap.h"

namespace flockfork {
namespace {

// One flag for each page, set once this process has allocated a block that starts in it. Any block
// in another page is inherited. Pages 16 GiB apart share a flag, which only frees more blocks.
using PageFlag = std::atomic<bool>;
constexpr size_t kFlagCount = size_t{1} << 22;
std::atomic<PageFlag*> page_flags = nullptr;

// Returns null before RetainInheritedBlocks.
PageFlag* FindPageFlag(void* pointer) {
  PageFlag* const flags = page_flags;
  if (flags == nullptr) return nullptr;
  return &flags[reinterpret_cast<uintptr_t>(pointer) / kPageSize % kFlagCount];
}

void* RecordAllocation(void* pointer) {
  if (PageFlag* const flag = FindPageFlag(pointer); flag != nullptr && !*flag) {
    flag->store(true, std::memory_order_relaxed);
  }
  return pointer;
}

}  // namespace

void RetainInheritedBlocks() {
  if (dlsym(RTLD_NEXT, "free") != dlsym(RTLD_NEXT, "__libc_free")) return;
  void* const flags = mmap(nullptr, kFlagCount * sizeof(PageFlag), PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (flags != MAP_FAILED) page_flags = static_cast<PageFlag*>(flags);
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)
extern "C" {

void free(void* pointer) noexcept {
  if (IsPrivateBlock(pointer)) return;
  const PageFlag* const flag = FindPageFlag(pointer);
  if (pointer != nullptr && (flag == nullptr || *flag)) GetNextDefinition<free>(__func__)(pointer);
}

void* realloc(void* pointer, size_t size) noexcept {
  if (IsPrivateBlock(pointer)) return CopyPrivateBlock(pointer, size);
  return RecordAllocation(GetNextDefinition<realloc>(__func__)(pointer, size));
}

void* malloc(size_t size) noexcept {
  // dlsym frees the text of its previous error, so a first lookup inside free could recurse.
  GetNextDefinition<free>("free");
  GetNextDefinition<realloc>("realloc");  // dlerror calls it while it uses that text.
  if (void* const block = AllocatePrivateBlock(size)) return block;
  return RecordAllocation(GetNextDefinition<malloc>(__func__)(size));
}

void* calloc(size_t count, size_t size) noexcept {
  return RecordAllocation(GetNextDefinition<calloc>(__func__)(count, size));
}

void* aligned_alloc(size_t alignment, size_t size) noexcept {
  return RecordAllocation(GetNextDefinition<aligned_alloc>(__func__)(alignment, size));
}

void* memalign(size_t alignment, size_t size) noexcept {
  return RecordAllocation(GetNextDefinition<memalign>(__func__)(alignment, size));
}

void* valloc(size_t size) noexcept {
  return RecordAllocation(GetNextDefinition<valloc>(__func__)(size));
}

void* pvalloc(size_t size) noexcept {
  return RecordAllocation(GetNextDefinition<pvalloc>(__func__)(size));
}

int posix_memalign(void** pointer, size_t alignment, size_t size) noexcept {
  const int error = GetNextDefinition<posix_memalign>(__func__)(pointer, alignment, size);
  if (error == 0) RecordAllocation(*pointer);
  return error;
}

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace flockfork
