#!/bin/bash
# Defect: in `map --output - | map --input -`, the job that forks first never gives up its last clone, although it has no task. With as many such pipelines as free hosts, all wait forever.
# Expected: a full pool only delays a job. The control gives each host room for two clones.
max_clone_count=1
[ "${CONTROL:-0}" != 1 ] || max_clone_count=2
. "$(dirname "$0")/../setup.sh" --hosts 3 --set max_clone_count="$max_clone_count"
seq 100000 | awk '{ print ">r" $1 "\nACGTACGTACGTACGTACGTACGTACGTACGT" }' >reads.fa || exit 2
# The first argument is the time in seconds that the program takes to load its index.
cat >copy_reads.py <<'PYTHON'
import sys, time
time.sleep(float(sys.argv[1]))
sys.stdout.write(open(sys.argv[2]).read())
PYTHON

run_pipelines() {  # Arguments: load times of the writing and the reading jobs.
  local sample
  for sample in a b; do
    : >"$sample.fa"
    timeout 22 flockfork map --clones 1 --input reads.fa --output - -- /usr/bin/python3 copy_reads.py "$1" {} |
      timeout 21 flockfork map --clones 1 --input - --output "$sample.fa" -- /usr/bin/python3 copy_reads.py "$2" {} &
  done
  wait
  for sample in a b; do
    check_equal "MD5 of $sample.fa with load times $1 and $2" "$(md5sum <reads.fa)" "$(md5sum <"$sample.fa")"
  done
}
run_pipelines 2 0
run_pipelines 0 2
exit "$exit_status"
