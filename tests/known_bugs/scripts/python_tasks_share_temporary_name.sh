#!/bin/bash
# Defect: tasks keep the parent's process ID, so Python's tempfile gives each the same names. In a shared TMPDIR,
# tasks that reopen such a name read each other's data.
# Expected: the output equals the input, or the job fails.
. "$(dirname "$0")/../setup.sh" --hosts 3
generate_lanes
TMPDIR=$PWD timeout 240 flockfork map --clones 2 --allow-split-dependence --input a_1.fq --output out.fq -- python3 -c 'import sys, tempfile, time
tempfile.NamedTemporaryFile().close()
records = open(sys.argv[1]).read()
path = tempfile.NamedTemporaryFile().name
time.sleep(0.5)
open(path, "w").write(records)
time.sleep(0.5)
sys.stdout.write(open(path).read())' '{}' || exit 0
check_equal "checksum" "$(cksum <a_1.fq)" "$(cksum <out.fq)"
exit "$exit_status"
