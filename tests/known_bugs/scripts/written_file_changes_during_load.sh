#!/bin/bash
# Defect: an attached parent reads its table and appends to it. Another process rewrites the table before the fork
#   point. Jobs succeed with the earlier contents.
# Expected: the job is refused, as for a file that the program only reads.
# Symptom: label: expected new, actual old
. "$(dirname "$0")/../setup.sh" --hosts 2
echo old >table || exit 2
cat >program.py <<'PYTHON'
import os, sys, time

with open("table", "r+") as table:
    label = table.read()
    if os.environ.get("CONTROL") != "1":
        table.write("\n")
print("loaded", file=sys.stderr, flush=True)
while not os.path.exists("changed"):
    time.sleep(0.02)
open(sys.argv[1]).read()
print(label, end="")
PYTHON
timeout 240 flockfork serve labels -- /usr/bin/python3 program.py {} &>serve.log &
serve_pid=$!
wait_until 100 grep -q loaded serve.log && echo new >table && touch changed || exit 2
wait_until 100 grep -q ready serve.log || exit 2
actual=$(printf '>read\nA\n' | timeout 120 flockfork map --parent labels --clones 1 --allow-split-dependence --input - --output - 2>errors)
job_status=$?
kill "$serve_pid"
if ((job_status != 0)); then
  grep "/table has changed" errors && exit 0
  fail_setup "$(cat errors)"
fi
check_equal "label" new "$actual"
exit "$exit_status"
