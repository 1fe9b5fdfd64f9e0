#!/bin/bash
# Defect: two elastic forks wait for one standalone queue, and only one has a queue timeout. It expires during a 3 s etcd outage,
# which ends the queue, and with it the other fork. Expected: that fork runs the task once a host is free. CONTROL=1: no outage.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.c <<'SOURCE'
#include <errno.h>
#include <fcntl.h>
#include <flockfork.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  ff_cluster *queue, *cluster;
  ff_task_queue_address address;
  ff_task task;
  if (ff_open_task_queue(&(ff_task_queue_options){0}, &address, &queue) != 0) return 2;
  for (int index = 0; index < 2; ++index) {
    const int member_id = ff_fork_with_attributes(&(ff_fork_options){.clone_count = 1, .timeout_ms = 30000},
        &(ff_fork_attributes){.flags = FF_FORK_ELASTIC, .queue_timeout_ms = index == 0 ? 4000 : 0, .task_queue = &address}, &cluster);
    if (member_id < 0) return fprintf(stderr, "%s\n", ff_get_last_error()), 2;
    if (member_id > 0) {
      while (ff_claim_task(cluster, &task, -1) == 1) ff_complete_task(cluster, task.id, "", 0);
      _exit(0);
    }
  }
  if (ff_submit_task(queue, "", 0, -1) != 0 || ff_close_tasks(queue) != 0) return 2;
  close(creat("is_submitted", 0644));
  int result = -EAGAIN;
  for (int count = 0; count < 30 && result == -EAGAIN; ++count, sleep(1)) result = ff_receive_task_output(queue, &task, 40000);
  fprintf(stderr, "ff_receive_task_output: %d %s\n", result, result < 0 ? ff_get_last_error() : "");
  return result != 1;
}
SOURCE
cc guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
flockfork drain host1 >/dev/null || exit 2
flockfork run -- ./guest </dev/null &
guest_pid=$!
until [ -e is_submitted ]; do kill -0 $guest_pid && sleep 0.02 || exit 2; done
sleep 2.5
[ "$CONTROL" = 1 ] || flockfork local fault store0,store1,store2 pause >/dev/null || exit 2
sleep 3
[ "$CONTROL" = 1 ] || flockfork local fault store0,store1,store2 resume >/dev/null || exit 2
flockfork drain host1 --cancel >/dev/null || exit 2
wait $guest_pid
check_equal "exit status of the queue's owner" 0 $?
exit "$exit_status"
