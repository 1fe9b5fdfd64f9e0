#!/bin/bash
# Defect: after a resident parent has ended, a job accepts a clone host's outdated file that the submitting host lacks.
# Expected: the job fails. In the control, the parent stays.
. "$(dirname "$0")/../setup.sh" --hosts 2
printf '>read\nACGT\n' >reads.fa
# `index` leads to another directory for the tasks, for serve and for map.
mkdir -p copy parent/copy client && ln -s /proc/self/cwd/copy index
echo outdated >copy/data && echo current >parent/copy/data
env --chdir parent timeout 240 flockfork serve index -- env --chdir "$PWD" python3 -c 'import os, sys, time
open(sys.argv[1]).read(); os.mkdir("waiting")
while os.path.exists("waiting"): time.sleep(0.05)
print(open("index/data").read())' '{}' >serve.log &
serve_pid=$!
timeout 240 sh -c 'until grep -qs ready serve.log; do sleep 0.1; done' || exit 2
env --chdir client timeout 240 flockfork map --parent index --clones 1 --fork-timeout-ms 60000 --input ../reads.fa --output out.txt &
timeout 240 sh -c 'until [ -e waiting ]; do sleep 0.1; done' || exit 2
[ -n "$CONTROL" ] || { kill $serve_pid && wait $serve_pid; }
rmdir waiting
wait $!
check_equal "status of map" 1 $?
[ -z "$CONTROL" ] || kill $serve_pid
exit "$exit_status"
