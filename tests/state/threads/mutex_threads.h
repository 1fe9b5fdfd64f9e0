/* A thread that owns mutexes across the fork, and one that waits for one of them. */
#pragma once

#include <semaphore.h>

#include "state.h"

static sem_t is_locked, may_exit;
static atomic_int waiter_tid;
static pthread_t owner, waiter;

static inline void* wait_for_mutex(void* mutex) {
  waiter_tid = gettid();
  EXPECT(pthread_mutex_lock(mutex) == 0);
  return NULL;
}

/* `hold_mutexes` locks `contended_mutex` and others, posts is_locked, and waits for may_exit. */
static inline void start_owner_and_waiter(void* (*hold_mutexes)(void*),
                                          pthread_mutex_t* contended_mutex) {
  sem_init(&is_locked, 0, 0);
  sem_init(&may_exit, 0, 0);
  owner = start_thread(hold_mutexes, NULL);
  sem_wait(&is_locked);
  waiter = start_thread(wait_for_mutex, contended_mutex);
  wait_until_thread_sleeps(&waiter_tid);
}
