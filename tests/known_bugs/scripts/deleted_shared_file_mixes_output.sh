#!/bin/bash
# Defect: each task reads an optional file on a shared file system, which is deleted during the job. The job succeeds
#   with the records of both states.
# Expected: one state for all tasks, or a failure that names the file.
. "$(dirname "$0")/../setup.sh" --hosts 2
echo present >label && mkfifo reads.fa || exit 2
python3 -c 'for index in range(3000): print(f">read{index}\n" + "ACGT" * 250)' >part.fa
program='import os, sys
open(sys.argv[1]).read()
print(open("label").read().strip() if os.path.exists("label") else "absent")'
timeout 300 flockfork map --clones 1 --allow-split-dependence --fork-timeout-ms 120000 --input - --output - -- \
  /usr/bin/python3 -c "$program" {} <reads.fa >labels 2>errors &
job_pid=$!
exec 3>reads.fa
cat part.fa >&3
until [ -s labels ]; do
  ((SECONDS < 240)) || exit 2
  sleep 0.1
done
[ "${CONTROL:-0}" = 1 ] || rm label
cat part.fa >&3
exec 3>&-
if ! wait "$job_pid"; then
  grep /label errors && exit 0
  exit 2
fi
check_equal "labels" present "$(sort -u labels | xargs)"
exit "$exit_status"
