/* Like SciPy's FFT, a pool ends its worker in the prepare handler, and starts another in both other
 * handlers. So the child that FF_FORK_CALLING_THREAD captures has a second thread. */
#include <semaphore.h>

#include "state.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static sem_t should_stop;
static pthread_t worker;
static int worker_count;

static void* wait_for_stop(void* argument) { return sem_wait(&should_stop) == 0 ? argument : NULL; }
static void lock_mutex(void) { EXPECT(pthread_mutex_trylock(&mutex) == 0); }
static void unlock_mutex(void) { pthread_mutex_unlock(&mutex); }

static void start_worker(void) {
  worker = start_thread(wait_for_stop, NULL);
  EXPECT(++worker_count == 1);
}

static void stop_worker(void) {
  EXPECT(--worker_count == 0 && sem_post(&should_stop) == 0 && pthread_join(worker, NULL) == 0);
}

int main(void) {
  EXPECT(sem_init(&should_stop, 0, 0) == 0);
  start_worker();
  pthread_atfork(stop_worker, start_worker, start_worker);
  pthread_atfork(lock_mutex, unlock_mutex, unlock_mutex);
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_flags(&options, FF_FORK_CALLING_THREAD, &cluster);
  EXPECT(member_id >= 0);
  lock_mutex();
  stop_worker();
  if (member_id == 0) expect_clones_succeed(cluster);
}
