/* Beside another thread, a clone runs the fork handlers that only set a generator's flag. */
#include <sys/random.h>

#include "state.h"

static int has_forked, has_worker;
static atomic_long fork_count;
static uint64_t seed, worker_seed, parent_seed;

static void mark_generator(void) { has_forked = 1; }
static void forget_worker(void) { has_worker = 0; }
static void count_fork(void) { ++fork_count; }
static void* wait_for_signal(void* argument) { return pause() == 0 ? argument : NULL; }

static __attribute__((noinline)) uint64_t get_seed(void) {
  if (seed == 0 || has_forked) EXPECT(getrandom(&seed, sizeof seed, 0) == sizeof seed);
  has_forked = 0;
  return seed;
}

/* Returns false if the worker exists. */
static __attribute__((noinline)) bool start_worker(void) {
  if (has_worker) return false;
  EXPECT(getrandom(&worker_seed, sizeof worker_seed, 0) == sizeof worker_seed);
  start_thread(wait_for_signal, NULL);
  has_worker = 1;
  return true;
}

static void verify(bool is_clone) {
  EXPECT((get_seed() != parent_seed) == is_clone);
  EXPECT((fork_count > 0) == is_clone);
  EXPECT(!start_worker());
}

int main(void) {
  pthread_atfork(NULL, NULL, mark_generator);
  pthread_atfork(NULL, NULL, forget_worker);
  pthread_atfork(count_fork, count_fork, count_fork);
  parent_seed = get_seed();
  EXPECT(start_worker());
  fork_and_verify(verify);
}
