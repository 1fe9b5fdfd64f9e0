#!/bin/bash
# Defect: a fork's last clone fails after its last task, and before the owner of the standalone queue receives the output. The fork stays failed.
# Expected: it succeeds, since the queue completes. In the control, the owner receives first.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.c <<'C'
#include <flockfork.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ff_cluster *queue, *cluster;
  ff_task_queue_address address;
  ff_task task;
  if (ff_open_task_queue(&(ff_task_queue_options){0}, &address, &queue) != 0) return 2;
  ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 120000};
  int id = ff_fork_for_task_queue(&options, 0, &address, &cluster);
  while (id > 0 && ff_claim_task(cluster, &task, -1) == 1 && ff_complete_task(cluster, task.id, "", 0) == 0 && IS_CONTROL) {}
  if (id != 0) _exit(1);
  if (ff_submit_task(queue, "", 0, -1) != 0 || ff_close_tasks(queue) != 0) return 2;
  if (!IS_CONTROL) ff_join_clones(cluster, 10000);
  puts(ff_get_fork_id(cluster));
  return ff_receive_task_output(queue, &task, -1) != 1;
}
C
cc guest.c -DIS_CONTROL="${CONTROL:-0}" -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
fork_id=$(timeout 240 flockfork run -- ./guest) || exit 2
flockfork wait "$fork_id" --timeout 120
check_equal "exit status of flockfork wait" 0 $?
exit "$exit_status"
