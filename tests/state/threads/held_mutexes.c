/* Mutexes that record their owner's ID stay owned, and a robust one reports its owner's death. */
#include "mutex_threads.h"

static pthread_mutex_t checked_mutex, robust_mutex, inheriting_mutex;

static void* hold_mutexes(void* argument) {
  EXPECT(pthread_mutex_lock(&checked_mutex) == 0 && pthread_mutex_lock(&robust_mutex) == 0);
  EXPECT(pthread_mutex_lock(&inheriting_mutex) == 0);
  sem_post(&is_locked);
  EXPECT(sem_wait(&may_exit) == 0);
  EXPECT(pthread_mutex_unlock(&checked_mutex) == 0 && pthread_mutex_unlock(&inheriting_mutex) == 0);
  return argument;
}

static void verify(bool is_clone) {
  (void)is_clone;
  EXPECT(pthread_mutex_trylock(&checked_mutex) == EBUSY);
  sem_post(&may_exit);
  EXPECT(pthread_mutex_lock(&checked_mutex) == 0);
  EXPECT(pthread_mutex_lock(&robust_mutex) == EOWNERDEAD);
  EXPECT(pthread_join(owner, NULL) == 0 && pthread_join(waiter, NULL) == 0);
}

int main(void) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_ERRORCHECK);
  pthread_mutex_init(&checked_mutex, &attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&robust_mutex, &attributes);
  pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  pthread_mutex_init(&inheriting_mutex, &attributes);
  start_owner_and_waiter(hold_mutexes, &inheriting_mutex);
  fork_and_verify(verify);
}
