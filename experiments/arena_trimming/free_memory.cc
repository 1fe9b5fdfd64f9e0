#include "free_memory.h"

#include <malloc.h>

#include <latch>
#include <thread>
#include <vector>

namespace flockfork {
namespace {

// By default a burst of threads creates up to eight arenas for each core.
constexpr int kArenaCount = 4;
// The values to which glibc's adaptive thresholds can grow.
constexpr int kMmapThresholdBytes = 32 << 20;
constexpr int kTrimThresholdBytes = 64 << 20;
// free() considers trimming its arena only for a block of at least this size.
constexpr size_t kTrimmingBlockBytes = 64 << 10;

// malloc_trim skips the top of every arena but the main one. New threads get the arenas in turn.
void TrimArenaTops() {
  mallopt(M_TRIM_THRESHOLD, 0);
  std::latch all_trimmed(kArenaCount);
  {
    std::vector<std::jthread> threads(kArenaCount);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&all_trimmed] {
        // volatile keeps the compiler from omitting the allocation.
        void* volatile block = operator new(kTrimmingBlockBytes);
        operator delete(block);
        all_trimmed.arrive_and_wait();  // The next thread would reuse the arena of one that exits.
      });
    }
  }
  mallopt(M_TRIM_THRESHOLD, kTrimThresholdBytes);
}

}  // namespace

void ConfigureAllocator() {
  mallopt(M_ARENA_MAX, kArenaCount);
  mallopt(M_MMAP_THRESHOLD, kMmapThresholdBytes);
  mallopt(M_TRIM_THRESHOLD, kTrimThresholdBytes);
}

void ReleaseFreeMemory() {
  malloc_trim(0);
  static size_t trimmed_heap_bytes = 0;
  if (mallinfo2().arena <= trimmed_heap_bytes) return;
  TrimArenaTops();
  trimmed_heap_bytes = mallinfo2().arena;
}

}  // namespace flockfork
