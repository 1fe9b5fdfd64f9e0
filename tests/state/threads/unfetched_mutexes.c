/* The kernel does not wait for a missing page when it locks a priority-inheriting mutex, or when it
 * releases the robust mutexes of an exiting thread. */
#include "mutex_threads.h"

/* Far enough apart that no other fault prefetches a mutex. */
enum { kSpacingBytes = 8 * kMebibyte, kSize = 3 * kSpacingBytes };
enum { kRobustIndex = 1, kInheritingIndex = 2 };

static char* memory;

static pthread_mutex_t* get_mutex(size_t index) {
  return (pthread_mutex_t*)(memory + index * kSpacingBytes);
}

static void* hold_mutexes(void* argument) {
  EXPECT(pthread_mutex_lock(get_mutex(kRobustIndex)) == 0);
  EXPECT(pthread_mutex_lock(get_mutex(kInheritingIndex)) == 0);
  sem_post(&is_locked);
  EXPECT(sem_wait(&may_exit) == 0 && pthread_mutex_unlock(get_mutex(kInheritingIndex)) == 0);
  return argument;
}

static void verify(bool is_clone) {
  (void)is_clone;
  wait_until_thread_sleeps(&waiter_tid);
  sem_post(&may_exit);
  EXPECT(pthread_join(owner, NULL) == 0 && pthread_join(waiter, NULL) == 0);
  EXPECT(pthread_mutex_trylock(get_mutex(kRobustIndex)) == EOWNERDEAD);
}

/* Runs in a thread, because the capture prefetches the targets of the main stack's pointers. */
static void* initialize_mutexes(void* argument) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(get_mutex(kRobustIndex), &attributes);
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  pthread_mutex_init(get_mutex(kInheritingIndex), &attributes);
  return argument;
}

int main(void) {
  memory = map_memory(kSize, MAP_PRIVATE, -1);
  EXPECT(pthread_join(start_thread(initialize_mutexes, NULL), NULL) == 0);
  start_owner_and_waiter(hold_mutexes, get_mutex(kInheritingIndex));
  fork_and_verify(verify);
}
