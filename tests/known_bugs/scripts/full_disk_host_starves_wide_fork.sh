#!/bin/bash
# Defect: beside one host with a full disk, a fork that needs all three healthy hosts starves behind other users' small forks,
# once healthy hosts have refused it too. Restarts of small forks cause such refusals.
# Expected: it starts within seconds. In the control, that host is drained instead.
# Symptom: wide fork's parent: expected 0, actual [1-9]
# Race: a small fork must always be running.
. "$(dirname "$0")/../setup.sh" --hosts 5 --disk-mib 400 --set max_clone_count=1
cat >guest.c <<'C'
#include <flockfork.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  const ff_fork_options options = {.clone_count = atoi(arguments[1]), .max_attempts = 9, .timeout_ms = 60000};
  ff_cluster* cluster;
  const int member_id = ff_fork_with_flags(&options, FF_FORK_DETACH_DESCRIPTORS, &cluster);
  unsigned random_value = 0;
  if (member_id > 0 && getentropy(&random_value, sizeof random_value) == 0) usleep(300000 + random_value % 700 * 1000);
  if (member_id > 0) _exit(options.clone_count < 3 && random_value / 700 % 4 == 0);
  if (member_id < 0) puts(ff_get_last_error());
  return member_id < 0 || ff_join_clones(cluster, -1) < 0;
}
C
cc guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
chmod 755 .
if [ -z "$CONTROL" ]; then flockfork local fault host4 fill-disk; else flockfork drain host4; fi >/dev/null || exit 2
run_fork() { flockfork run -- setpriv --reuid="$1" --regid="$1" --clear-groups ./guest "$2"; }
for request in 62001:1 62001:1 62001:1 62001:1 62001:1 62001:1 62003:1 62004:2; do
  while [ ! -e is_stopping ]; do run_fork "${request%:*}" "${request#*:}" && echo >>completed; done &
done
sleep 3
for _ in {1..10}; do
  first_count=$(wc -l <completed) start_seconds=$SECONDS
  run_fork 62002 3
  check_equal "exit status of the wide fork's parent" 0 "$?"
  echo "waited $((SECONDS - start_seconds)) s, while $(($(wc -l <completed) - first_count)) small forks completed"
  [ "$exit_status" = 0 ] || break
done
touch is_stopping
wait
exit "$exit_status"
