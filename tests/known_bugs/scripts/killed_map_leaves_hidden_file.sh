#!/bin/bash
# Defect: after SIGKILL, the incomplete output of map stays as .flockfork-map-*.
# Expected: no file stays. The control sends SIGTERM.
. "$(dirname "$0")/../setup.sh" --hosts 2
generate_lanes
flockfork map --clones 1 --allow-split-dependence --input a_1.fq --output out.txt -- \
  python3 -c 'import sys, time; open(sys.argv[1]).read(); time.sleep(500)' '{}' &
map_pid=$!
timeout 240 sh -c 'until flockfork forks | grep -q running; do sleep 0.2; done' || { kill -KILL $map_pid; exit 2; }
kill -s "$([ -n "$CONTROL" ] && echo TERM || echo KILL)" $map_pid
wait $map_pid
check_equal "hidden files" 0 "$(find . -maxdepth 1 -name '.flockfork-map-*' | wc -l)"
exit "$exit_status"
