#!/bin/bash
# Defect: the first host of a detached parent is lost before any task has read a local file, whose bytes the image
#   therefore lacks. The job waits for files.origin_timeout_seconds, and fails.
# Expected: a job survives the loss of any one host. In the control, the host stays up.
# Symptom: only host0 has
. "$(dirname "$0")/../setup.sh" --hosts 4 --host-directory local --set files.origin_timeout_seconds=2
program='import sys; open(sys.argv[1]).read(); print(open("label").read(), end="")'
timeout 240 flockfork local exec host0 -- sh -ec 'cd local; echo GRCh38 >label
  flockfork serve labels --detach -- /usr/bin/python3 -c "$0" {}' "$program" >/dev/null || exit 2
[ "${CONTROL:-0}" = 1 ] || flockfork local fault host0 kill || exit 2
actual=$(printf '>read\nA\n' | timeout 240 flockfork map --host host2 --parent labels --clones 1 --clone-hosts host3 \
  --max-attempts 1 --allow-split-dependence --fork-timeout-ms 120000 --input - --output -)
check_equal "output" GRCh38 "$actual"
exit "$exit_status"
