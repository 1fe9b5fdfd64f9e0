#!/bin/bash
# Defect: with lanes, a wrapper is refused if a static or "env -i" helper gets the input's path only as text, as in "busybox date +PATH". No helper opens it.
# Expected: status 0, as with one lane (MAP-2). The control has one lane.
. "$(dirname "$0")/../setup.sh" --hosts 2
generate_lanes
lane_paths=a_1.fq,b_1.fq
[ "${CONTROL:-0}" = 1 ] && lane_paths=a_1.fq
cat >align.sh <<'SCRIPT'
env -i /bin/date "+%T aligning $1" >&2
minimap2 -ax sr ref.fa "$1"
SCRIPT
timeout 240 flockfork map --clones 1 --input "$lane_paths" --output out.sam -- bash align.sh '{}'
check_equal "exit status of map" 0 $?
exit "${exit_status:?}"
