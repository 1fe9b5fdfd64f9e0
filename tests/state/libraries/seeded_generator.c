/* A threaded library whose fork handler reseeds through one of its exported functions. */
#include <pthread.h>
#include <time.h>
#include <unistd.h>

#pragma GCC visibility push(default)

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
long generator_seed;

void seed_generator(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  generator_seed = getpid() ^ now.tv_nsec;
}

static void lock_generator(void) { pthread_mutex_lock(&mutex); }
static void unlock_generator(void) { pthread_mutex_unlock(&mutex); }
static void* wait_for_signal(void* argument) { return pause() == 0 ? argument : NULL; }

static void reset_generator(void) {
  seed_generator();
  unlock_generator();
}

int start_generator(void) {
  pthread_t thread = 0;
  pthread_atfork(lock_generator, unlock_generator, reset_generator);
  return pthread_create(&thread, NULL, wait_for_signal, NULL);
}
