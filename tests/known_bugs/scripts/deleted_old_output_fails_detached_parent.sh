#!/bin/bash
# Defect: results/ below a detached parent's served working directory has an earlier run's output. The user deletes it before the
#   first job, whose tasks append to that path under --collect-directory. The capture has recorded the file, so every job fails.
# Expected: the job succeeds.
# CONTROL=1 deletes the file before the capture.
# Symptom: counts\.txt, or a directory above it, has changed
. "$(dirname "$0")/../setup.sh" --hosts 3 --set files.serve_all_mounts=true
mkdir -p job/results && cd job || exit 2
printf '>read\nACGT\n' >reads.fa
echo old >results/counts.txt
echo 'import sys; text = open(sys.argv[1]).read(); open("results/counts.txt", "a").write("1"); print(text.split()[0])' >program.py
[ "${CONTROL:-0}" != 1 ] || rm results/counts.txt
timeout 60 flockfork serve names --detach -- /usr/bin/python3 program.py {} >/dev/null || exit 2
rm -f results/counts.txt
check_equal "output" ">read" "$(timeout 60 flockfork map --parent names --clones 1 --input reads.fa --output - --collect-directory collected)"
exit "$exit_status"
