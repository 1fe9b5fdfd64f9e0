#!/bin/bash
# Defect: tasks keep the parent's process ID, so Python's tempfile gives each the same names. On a served /tmp, a
# temporary file that two tasks of one host leave then counts as output with a fixed name.
# Expected: the job succeeds, since mkstemp has created the file.
. "$(dirname "$0")/../setup.sh" --hosts 2 --set files.serve_all_mounts=true
generate_lanes
timeout 240 flockfork map --clones 1 --input a_1.fq --output out.fq -- python3 -c 'import sys, tempfile
tempfile.NamedTemporaryFile().close()
sys.stdout.write(open(sys.argv[1]).read())
tempfile.mkstemp()' '{}'
check_equal "exit status" 0 $?
exit "$exit_status"
