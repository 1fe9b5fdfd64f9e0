#!/bin/bash
# Defect: a fork with FF_FORK_CALLING_THREAD whose timeout expires during fork(2) sometimes returns -ECONNRESET on a healthy pool.
# Expected: -ETIMEDOUT, with the reason that the daemon logs. CONTROL=1 uses a timeout of 5 s.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.c <<'C'
#include <errno.h>
#include <flockfork.h>
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static int delay_us;
static void delay_child(void) { usleep(delay_us); }
int main(int argument_count, char** arguments) {
  int reset_count = 0;
  time_t deadline = time(NULL) + 30;
  pthread_atfork(NULL, NULL, delay_child);
  for (delay_us = 5000; delay_us < 25000 && reset_count == 0 && time(NULL) < deadline; delay_us += 50) {
    ff_cluster* cluster;
    int result = ff_fork_with_flags(&(ff_fork_options){.clone_count = 1, .timeout_ms = argument_count > 1 ? 5000 : 7}, FF_FORK_CALLING_THREAD, &cluster);
    if (result > 0) _exit(0);
    if (result == 0) ff_join_clones(cluster, -1), ff_close_cluster(cluster);
    if (result == -ECONNRESET && reset_count++ == 0) fprintf(stderr, "%s\n", ff_get_last_error());
  }
  printf("%d\n", reset_count);
}
C
cc -pthread guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
reset_count=$(timeout 240 flockfork run -- ./guest ${CONTROL:+control}) || exit 2
check_equal "calls that returned -ECONNRESET" 0 "$reset_count"
exit "$exit_status"
