/* Cancels a thread that waits in a call, and checks that the call has consumed nothing.
 * Usage: cancelled_calls receive|barrier|claim [announced] */
#include <errno.h>
#include <pthread.h>
#include <string.h>

#include "expect.h"

enum { kTimeoutMs = 30000 };

static ff_cluster* cluster;
static ff_task task;

static long make_call(const char* name) {
  char byte = 0;
  if (strcmp(name, "barrier") == 0) return ff_wait_barrier(cluster, kTimeoutMs);
  if (strcmp(name, "claim") == 0) return ff_claim_task(cluster, &task, kTimeoutMs);
  return ff_receive_message(cluster, NULL, &byte, 1, kTimeoutMs);
}

static void* run_thread(void* name) {
  make_call(name);
  return NULL;
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count >= 2);
  const int is_barrier = strcmp(arguments[1], "barrier") == 0;
  if (fork_clones(1, &cluster) == 0) {
    /* After this try, the clone's call is recorded as an arrival at once. */
    if (argument_count > 2) EXPECT(ff_wait_barrier(cluster, 0) == -ETIMEDOUT);
    EXPECT(ff_send_message(cluster, 1, "x", 1) == 0 && make_call("receive") == 1);
    if (argument_count > 2) EXPECT(ff_wait_barrier(cluster, 0) == -ETIMEDOUT);
    EXPECT(ff_send_message(cluster, 1, "x", 1) == 0 && ff_submit_task(cluster, "x", 1, -1) == 0);
    if (is_barrier) EXPECT(make_call("barrier") == 0);
    expect_clones_succeed(cluster);
    return 0;
  }
  EXPECT(make_call("receive") == 1);
  pthread_t thread;
  void* result = NULL;
  EXPECT(pthread_create(&thread, NULL, run_thread, arguments[1]) == 0);
  usleep(300000);
  EXPECT(pthread_cancel(thread) == 0 && pthread_join(thread, &result) == 0);
  EXPECT(result != NULL && ff_send_message(cluster, 0, "x", 1) == 0);
  sleep(1); /* Gives a request that is still active the time to take effect. */
  if (is_barrier) EXPECT(make_call("receive") == 1);
  EXPECT(make_call(arguments[1]) >= 0);
  _exit(0);
}
