/* A thread other than the main one forks while threads start, exit, map memory and get signals. */
#include <sys/time.h>

#include "state.h"

enum { kCreatorCount = 3, kForkCount = 5 };
static atomic_long created_count;

static void ignore_signal(int signal_number) { (void)signal_number; }

static void* use_memory(void* argument) {
  void* memory = map_memory(kPageSize, MAP_PRIVATE, -1);
  fill_pattern(memory, kPageSize, 1);
  EXPECT(has_pattern(memory, kPageSize, 1) && munmap(memory, kPageSize) == 0);
  return argument;
}

static void* create_threads(void* argument) {
  for (;; ++created_count) EXPECT(pthread_join(start_thread(use_memory, argument), NULL) == 0);
}

static void verify(bool is_clone) {
  (void)is_clone;
  for (const long start_count = created_count; created_count < start_count + 30;) sched_yield();
}

static void* fork_repeatedly(void* argument) {
  for (int index = 0; index < kForkCount; ++index) fork_and_verify(verify);
  return argument;
}

int main(void) {
  signal(SIGALRM, ignore_signal);
  const struct timeval period = {.tv_usec = 500};
  EXPECT(setitimer(ITIMER_REAL, &(struct itimerval){period, period}, NULL) == 0);
  for (int index = 0; index < kCreatorCount; ++index) start_thread(create_threads, NULL);
  EXPECT(pthread_join(start_thread(fork_repeatedly, NULL), NULL) == 0);
}
