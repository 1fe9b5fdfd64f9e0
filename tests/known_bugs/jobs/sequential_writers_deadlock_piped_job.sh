#!/bin/bash
# Defect: in `for ...; do map --output -; done | map --input -`, the reading job forks after the first writer's bytes and
#   keeps its idle clone. On a full pool the second writer then waits for that host forever.
# Expected: a full pool only delays a job.
# CONTROL=1 gives the host room for two clones.
# Symptom: status of the reading job: expected 0, actual 124
max_clone_count=1
[ "${CONTROL:-0}" != 1 ] || max_clone_count=2
. "$(dirname "$0")/../setup.sh" --hosts 2 --set max_clone_count="$max_clone_count"
seq 20000 | awk '{ print ">r" $1 "\nACGTACGTACGTACGTACGTACGTACGTACGT" }' >reads.fa || exit 2
# The first argument is the time in seconds that the program takes to load its index.
echo 'import sys, time; time.sleep(float(sys.argv[1])); sys.stdout.write(open(sys.argv[2]).read())' >copy_reads.py
for _ in 1 2; do
  timeout 19 flockfork map --clones 1 --input reads.fa --output - -- /usr/bin/python3 copy_reads.py 1 {}
done | timeout 18 flockfork map --clones 1 --input - --output copy.fa -- /usr/bin/python3 copy_reads.py 0 {}
check_equal "status of the reading job" 0 $?
exit "$exit_status"
