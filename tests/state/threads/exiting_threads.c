/* Hundreds of a clone's threads fault while others exit, and glibc discards their stacks. */
#include "state.h"

enum { kThreadCount = 600, kBufferSize = 64 << 10 };
static pthread_barrier_t barrier;

static void* use_buffer(void* argument) {
  (void)argument;
  char* buffer = malloc(kBufferSize);
  EXPECT(buffer != NULL);
  memset(buffer, 1, kBufferSize / 8);
  pthread_barrier_wait(&barrier);
  pthread_barrier_wait(&barrier);
  return memset(buffer, 2, kBufferSize);
}

int main(void) {
  static pthread_t threads[kThreadCount];
  pthread_barrier_init(&barrier, NULL, kThreadCount + 1);
  for (int index = 0; index < kThreadCount; ++index) {
    threads[index] = start_thread(use_buffer, NULL);
  }
  pthread_barrier_wait(&barrier);
  ff_cluster* cluster = NULL;
  if (fork_clones(kCloneCount, &cluster) == 0) {
    expect_clones_succeed(cluster);
    return 0;
  }
  pthread_barrier_wait(&barrier);
  for (int index = 0; index < kThreadCount; ++index) {
    EXPECT(pthread_join(threads[index], NULL) == 0);
  }
}
