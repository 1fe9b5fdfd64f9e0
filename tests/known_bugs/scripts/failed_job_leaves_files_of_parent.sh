#!/bin/bash
# Defect: a temporary directory that the program has created before its fork point stays after a failed job.
# Expected: it is deleted, as in a plain run that fails. In the control, the job succeeds.
# Symptom: temporary directories: expected , actual tmp
. "$(dirname "$0")/../setup.sh" --hosts 2
printf '>read\nACGT\n' >reads.fa
mkdir scratch
timeout 240 flockfork map --clones 1 --input reads.fa --output out.txt -- python3 -c 'import os, sys, tempfile, time
with tempfile.TemporaryDirectory(dir="scratch"):
    time.sleep(0.1)
    open(sys.argv[1]).read()
    assert os.environ.get("CONTROL")' '{}'
[ $? -le 1 ] || exit 2
check_equal "temporary directories" "" "$(ls scratch)"
exit "$exit_status"
