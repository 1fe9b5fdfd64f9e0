/* A fork handler that seeds a generator with the process ID either runs, or the fork is refused. */
#include "state.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pid_t seed;

static void lock_generator(void) { pthread_mutex_lock(&mutex); }
static void unlock_generator(void) { pthread_mutex_unlock(&mutex); }
static void reset_lock(void) { pthread_mutex_init(&mutex, NULL); }
static __attribute__((noinline)) void draw_seed(void) { seed = getpid(); }

static void reset_generator(void) {
  draw_seed();
  unlock_generator();
}

static void* wait_for_signal(void* argument) { return pause() == 0 ? argument : NULL; }

static void verify(bool is_clone) { EXPECT(seed == (is_clone ? getpid() : 0)); }

static void fork_one_thread(void) {
  pthread_atfork(lock_generator, unlock_generator, reset_generator);
  fork_and_verify(verify);
}

int main(void) {
  EXPECT(run_in_child(fork_one_thread) == 0);
  start_thread(wait_for_signal, NULL);
  pthread_atfork(lock_generator, unlock_generator, reset_lock);
  EXPECT(ff_check_fork() >= 0);
  pthread_atfork(lock_generator, unlock_generator, reset_generator);
  EXPECT(ff_check_fork() == -ENOTSUP && strstr(ff_get_last_error(), "may reseed") != NULL);
}
