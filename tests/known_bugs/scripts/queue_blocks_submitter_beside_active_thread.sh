#!/bin/bash
# Defect: ff_submit_task waits forever if the owner of a standalone queue submits all tasks before it receives, and has another thread in a timed wait.
# Expected: the outputs wait on disk, as for a parent's own queue. The control has no such thread.
# Symptom: submitted tasks: expected 40, actual \d+
# Race: the other thread must be active at each check.
state_directory=$(realpath "$(dirname "$0")/../../state")
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.c <<'C'
#include "state.h"
static char data[4 << 20];
static _Atomic int task_count;
static void* exit_after_stall(void* argument) {
  while (task_count < 16) sleep(1);
  sleep(5);
  printf("%d\n", task_count);
  exit(0);
}
int main(void) {
  const ff_task_queue_options options = {.max_input_bytes = 2};
  const ff_fork_options fork_options = {.clone_count = 1, .timeout_ms = 120000};
  ff_task_queue_address address;
  ff_cluster *queue, *cluster;
  EXPECT(ff_open_task_queue(&options, &address, &queue) == 0);
  const int member_id = ff_fork_for_task_queue(&fork_options, FF_FORK_DETACH_DESCRIPTORS, &address, &cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) {
    for (ff_task task; ff_claim_task(cluster, &task, -1) > 0;) ff_complete_task(cluster, task.id, data, sizeof data);
    _exit(0);
  }
  pthread_t thread;
  if (getenv("CONTROL") == NULL) EXPECT(pthread_create(&thread, NULL, exit_after_stall, NULL) == 0);
  while (task_count < 40 && ff_submit_task(queue, "x", 1, -1) >= 0) ++task_count;
  printf("%d\n", task_count);
}
C
cc -D_GNU_SOURCE -pthread -I"$state_directory" guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
check_equal "submitted tasks" 40 "$actual"
exit "$exit_status"
