#!/bin/bash
# Defect: a task that has a private file handles the ENOSPC of a write to another file system, here /dev/full. Each attempt fails.
# Expected: the job succeeds, as a plain run does. The control omits that write.
# Symptom: ENOSPC or EDQUOT
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >program.py <<'PYTHON'
import contextlib, os, sys

text = open(sys.argv[1]).read()
with contextlib.suppress(OSError):
    os.write(os.open("/dev/null" if os.environ.get("CONTROL") == "1" else "/dev/full", os.O_WRONLY), b"progress\n")
open("summary", "w").write("done")
print(len(text))
PYTHON
printf '>read\nA\n' >reads.fa
actual=$(timeout 240 flockfork map --clones 1 --max-attempts 1 --allow-split-dependence --input reads.fa --output - \
  --collect-directory parts -- /usr/bin/python3 program.py {})
check_equal "output" 8 "$actual"
exit "$exit_status"
