#!/bin/bash
# Defect: ff_submit_task with timeout_ms 0 returns -ETIMEDOUT far below the queue's limits while another thread submits.
# In the control, the threads run one after the other.
# Symptom: failed submissions: expected 0, actual [1-9]
# Race: two threads must submit at once.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.c <<'C'
#include <flockfork.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
static ff_cluster* queue;
static _Atomic int failure_count;
static void* submit_tasks(void* unused) {
  for (int index = 0; index < 2000; ++index) failure_count += ff_submit_task(queue, "x", 1, 0) < 0;
  return unused;
}
int main(void) {
  ff_task_queue_address address;
  pthread_t thread;
  if (ff_open_task_queue(&(ff_task_queue_options){0}, &address, &queue) != 0) return 2;
  pthread_create(&thread, NULL, submit_tasks, NULL);
  if (getenv("CONTROL") && *getenv("CONTROL")) pthread_join(thread, NULL), submit_tasks(NULL);
  else submit_tasks(NULL), pthread_join(thread, NULL);
  printf("%d\n", failure_count);
}
C
cc guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
failure_count=$(timeout 120 flockfork run -- ./guest </dev/null) || exit 2
check_equal "failed submissions" 0 "$failure_count"
exit "$exit_status"
