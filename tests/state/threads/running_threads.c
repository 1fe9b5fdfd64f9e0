/* Threads that compute keep their IDs, names, thread-local storage and general registers. */
#include "state.h"

enum { kThreadCount = 4 };
static _Thread_local long thread_value;
static atomic_int started_count;
static atomic_bool should_stop;
static pthread_t threads[kThreadCount];

static void* compute(void* argument) {
  const pid_t tid = gettid();
  thread_value = tid;
  EXPECT(pthread_setname_np(pthread_self(), "a (b) \\c") == 0);
  ++started_count;
  uint64_t count = 0;
  uint64_t sum = 0;
  while (!should_stop || count % 2 == 0) {
    sum += 2 * count++ + 1;
    __asm__ volatile("" : "+r"(count), "+r"(sum));
  }
  char name[16];
  EXPECT(sum == count * count && gettid() == tid && thread_value == tid);
  EXPECT(pthread_getname_np(pthread_self(), name, sizeof name) == 0);
  EXPECT(strcmp(name, "a (b) \\c") == 0);
  return argument;
}

static void verify(bool is_clone) {
  (void)is_clone;
  should_stop = true;
  for (int index = 0; index < kThreadCount; ++index) {
    void* result = NULL;
    EXPECT(pthread_join(threads[index], &result) == 0 && result == &threads[index]);
  }
  EXPECT(thread_value == gettid());
}

int main(void) {
  thread_value = gettid();
  for (int index = 0; index < kThreadCount; ++index) {
    threads[index] = start_thread(compute, &threads[index]);
  }
  while (started_count < kThreadCount) sched_yield();
  fork_and_verify(verify);
}
