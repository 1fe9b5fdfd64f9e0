#!/bin/bash
# Defect: `flockfork remove` succeeds while the submitting host's daemon is down; after its restart, Python's map forks again.
# Expected: the job fails, as it does after `flockfork kill`.
. "$(dirname "$0")/../setup.sh" --hosts 3
subcommand=remove
[ "$CONTROL" = 1 ] && subcommand="kill"
timeout 200 flockfork run -- /usr/bin/python3 -c \
  'import flockfork, time; flockfork.map(time.sleep, [0.1] * 300, 2)' 2>/dev/null &
timeout 100 sh -c 'until flockfork forks | grep -q running; do sleep 0.1; done' || exit 2
flockfork local fault host0 kill-daemon || exit 2
fork_id=$(flockfork local exec host1 -- flockfork forks | awk 'END { print $1 }')
flockfork local exec host1 -- flockfork "$subcommand" "$fork_id" || exit 2
flockfork local fault host0 restart || exit 2
wait $!
check_equal "exit status of the job" 1 $?
exit "$exit_status"
