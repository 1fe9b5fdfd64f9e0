#!/bin/bash
# Defect: on a host that lacks the working directory, a task finds `nonexistent/..`, and map exits with status 0.
# Expected: the output of a plain run, or a failure. The control shares the directory.
. "$(dirname "$0")/../setup.sh" --hosts 2
generate_lanes
mkdir -p job/sample && mv a_1.fq job/sample || exit 2
script='import os, sys
for name in open(sys.argv[1]).read().split()[::4]: print(os.path.isdir("nonexistent/.."))'
run_in_private_directory flockfork map --host host0 --clones 1 --input a_1.fq --output out.txt -- python3 -c "$script" '{}'
map_status=$?
[ $map_status = 1 ] && [ "${CONTROL:-0}" != 1 ] && exit 0
[ $map_status = 0 ] || exit 2
check_equal "results of isdir" False "$(sort -u job/sample/out.txt)"
exit "$exit_status"
