/* Advice that needs anonymous memory works on memory that a clone maps from its host's image. */
#include <pthread.h>
#include <stdatomic.h>
#include <sys/wait.h>

#include "state.h"

enum { kAdviceCollapse = 25 }; /* MADV_COLLAPSE, which glibc 2.36 does not define. */
enum { kBlockSize = 2 * kMebibyte, kBlockCount = 12 };
enum { kFreedBlock, kDiscardedBlock, kWipedBlock, kCounterBlock, kIntactBlock };

static atomic_bool should_stop;
static long increment_count;

static char* get_block(size_t index) {
  return (char*)0x200000000000 + index * kBlockSize; /* NOLINT(performance-no-int-to-ptr) */
}

static bool is_all_zeros(const char* memory, size_t size) {
  return memory[0] == 0 && memcmp(memory, memory + 1, size - 1) == 0;
}

static void* increment_counter(void* counter) {
  for (; !should_stop; ++increment_count) ++*(atomic_long*)counter;
  return NULL;
}

static void verify_wipe_on_fork(void) {
  atomic_long* counter = (atomic_long*)get_block(kCounterBlock);
  *counter = 0;
  pthread_t thread = 0;
  EXPECT(pthread_create(&thread, NULL, increment_counter, counter) == 0);
  while (*counter == 0) usleep(100);
  EXPECT(madvise(get_block(kWipedBlock), 2UL * kBlockSize, MADV_WIPEONFORK) == 0);
  should_stop = true;
  EXPECT(pthread_join(thread, NULL) == 0 && *counter == increment_count);
  EXPECT(has_pattern(get_block(kWipedBlock), kBlockSize, kWipedBlock));
  if (fork() == 0) {
    _exit(!is_all_zeros(get_block(kWipedBlock), 2UL * kBlockSize) ||
          !has_pattern(get_block(kIntactBlock), kBlockSize, kIntactBlock));
  }
  int status = 0;
  EXPECT(wait(&status) > 0 && status == 0);
}

static void verify_discards(void) {
  char* freed_block = get_block(kFreedBlock);
  memset(freed_block, 0, kBlockSize);
  EXPECT(madvise(freed_block, kBlockSize, MADV_FREE) == 0 && is_all_zeros(freed_block, kBlockSize));

  char* discarded_block = get_block(kDiscardedBlock);
  EXPECT(has_pattern(discarded_block, kBlockSize, kDiscardedBlock));
  EXPECT(madvise(discarded_block, kBlockSize, MADV_DONTNEED) == 0);
  /* The kernel may refuse either advice. */
  madvise(discarded_block, kBlockSize, MADV_HUGEPAGE);
  madvise(discarded_block, kBlockSize, kAdviceCollapse);
  EXPECT(is_all_zeros(discarded_block, kBlockSize));
}

int main(void) {
  EXPECT(mmap(get_block(0), (size_t)kBlockCount * kBlockSize, PROT_READ | PROT_WRITE,
              MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == get_block(0));
  for (int index = 0; index < kBlockCount; ++index) {
    fill_pattern(get_block(index), kBlockSize, index);
  }
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) {
    verify_wipe_on_fork();
    verify_discards();
    return 0;
  }
  expect_clones_succeed(cluster);
}
