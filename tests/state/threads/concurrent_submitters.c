/* A submission with timeout_ms 0 fails beside another only if the queue is full. */
#include "state.h"

enum { kTaskCount = 2000 };
static ff_cluster* queue;
static atomic_int waiter_tid;

static void* submit_tasks(void* argument) {
  for (int index = 0; index < kTaskCount; ++index) EXPECT(ff_submit_task(queue, "x", 1, 0) >= 0);
  return argument;
}

static void* wait_for_credit(void* argument) {
  waiter_tid = gettid();
  EXPECT(ff_submit_task(queue, "x", 1, 1000) == -ETIMEDOUT);
  return argument;
}

int main(void) {
  const ff_task_queue_options options = {.max_input_bytes = (uint64_t)2 * kTaskCount};
  ff_task_queue_address address;
  EXPECT(ff_open_task_queue(&options, &address, &queue) == 0);
  pthread_t thread = start_thread(submit_tasks, NULL);
  submit_tasks(NULL);
  EXPECT(pthread_join(thread, NULL) == 0);
  thread = start_thread(wait_for_credit, NULL);
  while (waiter_tid == 0) sched_yield();
  EXPECT(ff_submit_task(queue, "x", 1, 0) == -ETIMEDOUT);
  EXPECT(pthread_join(thread, NULL) == 0);
}
