/* Threads of a clone grow inherited malloc(3) buffers, whose pages are mostly unfetched, with
 * realloc(3), and then verify and free them.
 *
 * Usage: concurrent_realloc THREAD_COUNT append|reserve sleeping|running [clone|child|forking]
 *
 * With "append" a thread writes to each new part, and with "reserve" it does not. One further
 * thread sleeps or computes. With "child" a fork(2) child of the clone does the work, and with
 * "forking" the clone calls ff_fork meanwhile. */
#include <err.h>
#include <malloc.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>

#include "expect.h"

enum {
  kBufferCount = 64,
  kMaxThreadCount = 64,
  kMinBufferSize = 2 << 20,
  kGrowthStepCount = 4,
};

static char* buffers[kBufferCount];
static size_t sizes[kBufferCount];
static size_t thread_count;
static bool is_appending;

static void grow_buffer(size_t index) {
  const size_t old_size = sizes[index];
  sizes[index] += old_size / 4;
  EXPECT((buffers[index] = realloc(buffers[index], sizes[index])) != NULL);
  if (is_appending) buffers[index][old_size + 4096] = 1;
}

static void* process_buffers(void* first_buffer) {
  const size_t first_index = (char**)first_buffer - buffers;
  for (int step = 0; step < kGrowthStepCount; ++step) {
    for (size_t index = first_index; index < kBufferCount; index += thread_count) {
      grow_buffer(index);
    }
  }
  for (size_t index = first_index; index < kBufferCount; index += thread_count) {
    EXPECT(buffers[index][kMinBufferSize / 2] == (char)(index + 1));
    free(buffers[index]);
  }
  return NULL;
}

static void* run_forever(void* mode) {
  const bool is_sleeping = strcmp(mode, "sleeping") == 0;
  while (!is_sleeping || pause() < 0) continue;
  return NULL;
}

/* Returns true in the clone, and false in the parent once the clone has succeeded. */
static bool fork_and_join(void) {
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) return true;
  ff_member clone;
  EXPECT(ff_join_clones(cluster, -1) >= 0 && ff_get_member(cluster, 1, &clone) == 0);
  if (clone.state != FF_MEMBER_SUCCEEDED) errx(EXIT_FAILURE, "%s", clone.failure_reason);
  return false;
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count >= 4);
  thread_count = strtoul(arguments[1], NULL, 10);
  EXPECT(thread_count <= kMaxThreadCount);
  /* Each buffer gets its own mapping, so that realloc(3) calls mremap(2). */
  EXPECT(mallopt(M_MMAP_THRESHOLD, kMinBufferSize) == 1 && mallopt(M_TOP_PAD, 0) == 1);
  is_appending = strcmp(arguments[2], "append") == 0;
  for (size_t index = 0; index < kBufferCount; ++index) {
    sizes[index] = kMinBufferSize + index % 7 * 20000;
    EXPECT((buffers[index] = malloc(sizes[index])) != NULL);
    memset(buffers[index], (int)index + 1, sizes[index]);
  }
  if (!fork_and_join()) return 0;
  const char* variant = argument_count > 4 ? arguments[4] : "";
  if (strcmp(variant, "child") == 0 && fork() > 0) {
    int status = 0;
    return wait(&status) < 0 || status != 0;
  }
  pthread_t threads[kMaxThreadCount + 1];
  EXPECT(pthread_create(&threads[thread_count], NULL, run_forever, arguments[3]) == 0);
  for (size_t index = 0; index < thread_count; ++index) {
    EXPECT(pthread_create(&threads[index], NULL, process_buffers, &buffers[index]) == 0);
  }
  if (strcmp(variant, "forking") == 0) fork_and_join();
  for (size_t index = 0; index < thread_count; ++index) {
    EXPECT(pthread_join(threads[index], NULL) == 0);
  }
}
