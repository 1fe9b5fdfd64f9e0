/* A thread that blocks on a mutex between a clone's prepare and child handlers continues, although
 * the child handler initializes the mutex instead of unlocking it. */
#include "state.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_t waiter;
static atomic_int waiter_tid;
static atomic_bool may_lock;

static void* use_mutex(void* argument) {
  while (!may_lock) sched_yield();
  waiter_tid = gettid();
  pthread_mutex_lock(&mutex);
  return argument;
}

static void lock_mutex(void) {
  pthread_mutex_lock(&mutex);
  may_lock = true;
  wait_until_thread_sleeps(&waiter_tid);
}

static void initialize_mutex(void) { pthread_mutex_init(&mutex, NULL); }

static void verify(bool is_clone) {
  (void)is_clone;
  may_lock = true;
  EXPECT(pthread_timedjoin_np(waiter, NULL, &(struct timespec){.tv_sec = time(NULL) + 30}) == 0);
}

int main(void) {
  pthread_atfork(lock_mutex, initialize_mutex, initialize_mutex);
  waiter = start_thread(use_mutex, NULL);
  fork_and_verify(verify);
}
