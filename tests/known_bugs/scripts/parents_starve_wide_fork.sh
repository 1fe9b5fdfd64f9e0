#!/bin/bash
# Defect: one user's short forks, with parents on every host, fill max_fork_count. Another user's fork of four clones times out.
# Expected: the user without cores goes first. In the control, the cores are full instead.
limits=(--set core_count=8 --set max_fork_count=3)
[ -z "$CONTROL" ] || limits=(--set core_count=2)
. "$(dirname "$0")/../setup.sh" --hosts 5 "${limits[@]}"
cat >guest.c <<'C'
#include <flockfork.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  ff_cluster* cluster;
  const ff_fork_options options = {.clone_count = atoi(arguments[argument_count - 1]), .timeout_ms = 15000};
  const int member_id = ff_fork(&options, &cluster);
  if (member_id > 0) _exit(sleep(1));
  return member_id < 0 || ff_join_clones(cluster, -1) < 0;
}
C
cc guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
chmod 755 .
for index in {0..19}; do
  while [ ! -e is_stopping ]; do flockfork run --host "host$((index % 5))" -- ./guest 1; done &
  sleep 0.05
done
flockfork run -- setpriv --reuid=62002 --regid=62002 --clear-groups ./guest 4
check_equal "exit status of the wide fork's parent" 0 "$?"
touch is_stopping
wait
exit "$exit_status"
