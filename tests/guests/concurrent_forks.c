/* Two threads call ff_fork at once. Both forks succeed, and each clone gets both threads. */
#include <errno.h>
#include <pthread.h>

#include "expect.h"

enum { kThreadCount = 2 };

struct ForkCall {
  pthread_t thread;
  ff_cluster* cluster;
  int result;
};

static pthread_barrier_t start_barrier;

static void* call_fork(void* argument) {
  struct ForkCall* call = argument;
  const ff_fork_options options = {.clone_count = 2, .max_attempts = 1, .timeout_ms = 60000};
  pthread_barrier_wait(&start_barrier);
  call->result = ff_fork(&options, &call->cluster);
  return NULL;
}

int main(void) {
  struct ForkCall calls[kThreadCount];
  EXPECT(pthread_barrier_init(&start_barrier, NULL, kThreadCount) == 0);
  for (int index = 0; index < kThreadCount; ++index) {
    EXPECT(pthread_create(&calls[index].thread, NULL, call_fork, &calls[index]) == 0);
  }
  for (int index = 0; index < kThreadCount; ++index) {
    EXPECT(pthread_join(calls[index].thread, NULL) == 0);
  }

  const int is_clone = calls[0].result > 0 || calls[1].result > 0;
  for (int index = 0; index < kThreadCount; ++index) {
    /* In a clone, the other thread's call was waiting, complete, or not yet made at the fork. */
    EXPECT(calls[index].result >= 0 || (is_clone && calls[index].result == -ECANCELED));
    if (!is_clone) expect_clones_succeed(calls[index].cluster);
  }
  return 0;
}
