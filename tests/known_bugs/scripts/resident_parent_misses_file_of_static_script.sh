#!/bin/bash
# A resident parent serves stale data after a change of a file that a statically linked helper read without having it as an argument.
# Expected: the job is refused. The control passes the file as an argument.
. "$(dirname "$0")/../setup.sh" --hosts 2
generate_lanes
ldd "$(command -v busybox)" &>/dev/null && exit 2
echo 'BEGIN { while ((getline line < "ref.fa") > 0) print line; exit }' >print_reference.awk
helper="busybox awk -f print_reference.awk"
[ "${CONTROL:-0}" = 1 ] && helper+=" ref.fa"
timeout --kill-after 20 500 flockfork serve genome -- bash -c "minimap2 -t1 -ax sr <($helper) \"\$0\"" '{}' >serve.out 2>/dev/null &
serve_pid=$!
timeout 240 sh -c 'until grep -qs ready serve.out; do sleep 0.1; done' || exit 2
sed -i '1s/.*/>next/' ref.fa
timeout 240 flockfork map --parent genome --clones 1 --input a_1.fq --output out.sam
check_equal "status of map" 1 $?
kill "$serve_pid"; wait "$serve_pid"
exit "$exit_status"
