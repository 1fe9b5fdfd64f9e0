// Preloaded by `flockfork run` where transparent huge pages need MADV_HUGEPAGE. Advises each large
// region before its first use, so that the pause copies one page table entry per 2 MiB and not per
// 4 KiB. journal/parent-huge-pages.md has the alternatives.
#include <dlfcn.h>
#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <utility>

#include "base/next_definition.h"
#include "base/page.h"

// The program break. glibc's malloc moves it without a call that could be interposed.
extern "C" void* program_break asm("__curbrk");

namespace flockfork {
namespace {

// What precedes each allocation of glibc's malloc.
struct ChunkHeader {
  size_t previous_size;  // In a chunk with a mapping of its own: its offset in the mapping.
  size_t size_and_flags;
};
constexpr size_t kIsMappedFlag = 2;
constexpr size_t kIsInThreadArenaFlag = 4;
constexpr size_t kFlagMask = 7;

// Each thread's malloc arena consists of mappings with this size and alignment.
constexpr uintptr_t kArenaHeapBytes = uintptr_t{64} << 20;
// malloc writes a header into new memory before it can be advised, which leaves that 2 MiB on small
// pages. Growing the heap in large steps makes the share negligible.
constexpr int kHeapGrowthBytes = 128 << 20;
// glibc's maximum. Smaller allocations share the heap's huge pages.
constexpr int kMmapThresholdBytes = 32 << 20;

std::atomic<uintptr_t> heap_start = 0;
std::atomic<uintptr_t> advised_break = 0;
[[gnu::tls_model("initial-exec")]] thread_local uintptr_t advised_arena_heap = 0;

void AdviseHugePages(uintptr_t start, uintptr_t end) {
  const int saved_errno = errno;
  start = RoundDown(start, kPageSize);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  madvise(reinterpret_cast<void*>(start), end - start, MADV_HUGEPAGE);
  errno = saved_errno;
}

// Advises whatever memory glibc's malloc obtained for `pointer`, and returns `pointer`.
void* AdviseAllocation(void* pointer) {
  const uintptr_t start = heap_start.load(std::memory_order_relaxed);
  if (pointer == nullptr || start == 0) return pointer;
  const ChunkHeader* header = static_cast<const ChunkHeader*>(pointer) - 1;
  const auto address = reinterpret_cast<uintptr_t>(header);
  if ((header->size_and_flags & kIsMappedFlag) != 0) {
    // The entire mapping, because mremap(2) cannot resize one that advice has split.
    AdviseHugePages(address - header->previous_size,
                    address + (header->size_and_flags & ~kFlagMask));
  } else if ((header->size_and_flags & kIsInThreadArenaFlag) != 0) {
    const uintptr_t heap = RoundDown(address, kArenaHeapBytes);
    if (std::exchange(advised_arena_heap, heap) != heap) {
      AdviseHugePages(heap, heap + kArenaHeapBytes);
    }
  } else if (const auto current_break = reinterpret_cast<uintptr_t>(program_break);
             advised_break.load(std::memory_order_relaxed) != current_break) {
    advised_break = current_break;
    AdviseHugePages(start, current_break);
  }
  return pointer;
}

int AdviseStaticData(dl_phdr_info* object, size_t /*size*/, void* /*context*/) {
  for (int index = 0; index < object->dlpi_phnum; ++index) {
    const Elf64_Phdr& segment = object->dlpi_phdr[index];
    if (segment.p_type == PT_LOAD && segment.p_memsz - segment.p_filesz >= kHugePageSize) {
      const uintptr_t start = object->dlpi_addr + segment.p_vaddr;
      AdviseHugePages(RoundUp(start + segment.p_filesz, kPageSize), start + segment.p_memsz);
    }
  }
  return 0;
}

[[gnu::constructor]] void InitializeShim() {
  dl_iterate_phdr(AdviseStaticData, nullptr);
  // Any other allocator obtains its memory through the interposed mmap.
  if (dlsym(RTLD_NEXT, "malloc") != dlsym(RTLD_NEXT, "__libc_malloc")) return;
  // NOLINTBEGIN(concurrency-mt-unsafe): constructors run before the program has threads.
  mallopt(M_TOP_PAD, kHeapGrowthBytes);
  mallopt(M_MMAP_THRESHOLD, kMmapThresholdBytes);
  // NOLINTEND(concurrency-mt-unsafe)
  heap_start = reinterpret_cast<uintptr_t>(sbrk(0)) - mallinfo2().arena;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

void* realloc(void* pointer, size_t size) noexcept {
  return AdviseAllocation(GetNextDefinition<realloc>(__func__)(pointer, size));
}

void* malloc(size_t size) noexcept {
  // dlerror calls realloc, and a first lookup there would free the error that dlerror formats.
  GetNextDefinition<realloc>("realloc");
  return AdviseAllocation(GetNextDefinition<malloc>(__func__)(size));
}

void* calloc(size_t count, size_t size) noexcept {
  return AdviseAllocation(GetNextDefinition<calloc>(__func__)(count, size));
}

void* aligned_alloc(size_t alignment, size_t size) noexcept {
  return AdviseAllocation(GetNextDefinition<aligned_alloc>(__func__)(alignment, size));
}

int posix_memalign(void** pointer, size_t alignment, size_t size) noexcept {
  const int error = GetNextDefinition<posix_memalign>(__func__)(pointer, alignment, size);
  if (error == 0) AdviseAllocation(*pointer);
  return error;
}

void* mmap(void* hint, size_t size, int protection, int flags, int fd, off_t offset) noexcept {
  const auto map_memory = GetNextDefinition<mmap>(__func__);
  constexpr int kKindMask = MAP_TYPE | MAP_ANONYMOUS | MAP_STACK | MAP_GROWSDOWN | MAP_HUGETLB;
  if (size < kHugePageSize || (flags & kKindMask) != (MAP_PRIVATE | MAP_ANONYMOUS)) {
    return map_memory(hint, size, protection, flags, fd, offset);
  }
  void* pointer = map_memory(hint, size, protection, flags & ~MAP_POPULATE, fd, offset);
  if (pointer == MAP_FAILED) return pointer;
  const auto address = reinterpret_cast<uintptr_t>(pointer);
  AdviseHugePages(address, address + size);
  if ((flags & MAP_POPULATE) != 0) madvise(pointer, size, MADV_POPULATE_WRITE);
  return pointer;
}

[[gnu::alias("mmap")]] void* mmap64(void*, size_t, int, int, int, off64_t) noexcept;

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

// A later lookup would wait for any dlopen(3) of another thread, which a fork may have paused.
[[gnu::constructor]] static void FindNextDefinitions() {
  GetNextDefinition<realloc>("realloc");
  GetNextDefinition<malloc>("malloc");
  GetNextDefinition<calloc>("calloc");
  GetNextDefinition<aligned_alloc>("aligned_alloc");
  GetNextDefinition<posix_memalign>("posix_memalign");
  GetNextDefinition<mmap>("mmap");
}

}  // namespace flockfork
