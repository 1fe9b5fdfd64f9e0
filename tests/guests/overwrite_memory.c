/* The parent overwrites all its memory during and after the fork; each clone verifies every byte.
 *
 * A writer thread sweeps each kind of memory repeatedly, and every word depends on the number of
 * the sweep. The count of written words determines all contents at one instant, so a page from
 * any other instant is detected.
 */
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/mman.h>

#include "expect.h"

enum {
  kCloneCount = 3,
  kRegionCount = 7,
  kRegionWordCount = 1 << 19,
  kRegionBytes = kRegionWordCount * sizeof(uint64_t),
  kSweepWordCount = kRegionCount * kRegionWordCount,
  kBatchWordCount = 512,
};

static uint64_t data_words[kRegionWordCount] = {1};
static uint64_t bss_words[kRegionWordCount];
static volatile uint64_t* regions[kRegionCount];
static atomic_ulong written_word_count;

static uint64_t compute_word(uint64_t write_index) {
  return (write_index + 1) * 0x9e3779b97f4a7c15;
}

static volatile uint64_t* locate_word(uint64_t write_index) {
  return &regions[write_index / kRegionWordCount % kRegionCount][write_index % kRegionWordCount];
}

/* Stops within one batch in a clone, which has another parent process. */
static void* write_words(void* argument) {
  const pid_t original_parent_pid = getppid();
  for (uint64_t write_index = 0; getppid() == original_parent_pid;) {
    for (const uint64_t end = write_index + kBatchWordCount; write_index < end; ++write_index) {
      *locate_word(write_index) = compute_word(write_index);
    }
    written_word_count = write_index;
  }
  return argument;
}

static void wait_for_sweeps(uint64_t sweep_count) {
  const uint64_t target_count = written_word_count + sweep_count * kSweepWordCount;
  while (written_word_count < target_count) sched_yield();
}

static uint64_t* map_region(int flags) {
  void* address = mmap(NULL, kRegionBytes, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0);
  EXPECT(address != MAP_FAILED);
  return address;
}

int main(void) {
  uint64_t stack_words[kRegionWordCount];
  regions[0] = data_words;
  regions[1] = bss_words;
  regions[2] = stack_words;
  regions[3] = malloc(kRegionBytes);
  regions[4] = map_region(MAP_PRIVATE);
  regions[5] = map_region(MAP_SHARED);
  regions[6] = map_region(MAP_PRIVATE);
  EXPECT(madvise((void*)regions[6], kRegionBytes, MADV_NOHUGEPAGE) == 0);

  pthread_t writer;
  EXPECT(pthread_create(&writer, NULL, write_words, NULL) == 0);
  wait_for_sweeps(1);

  ff_cluster* cluster = NULL;
  if (fork_clones(kCloneCount, &cluster) == 0) {
    wait_for_sweeps(2);
    EXPECT(ff_wait_barrier(cluster, -1) == 0);
    expect_clones_succeed(cluster);
    _exit(0); /* Returning would free the stack region under the writer. */
  }

  EXPECT(pthread_join(writer, NULL) == 0);
  EXPECT(ff_wait_barrier(cluster, -1) == 0); /* The parent has replaced every word by now. */
  const uint64_t end = written_word_count;
  for (uint64_t write_index = end - kSweepWordCount; write_index < end; ++write_index) {
    EXPECT(*locate_word(write_index) == compute_word(write_index));
  }
  _exit(0);
}
