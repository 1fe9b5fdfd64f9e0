#!/bin/bash
# Defect: with umask 277, which makes new files read-only, the job of a user other than root fails.
# Expected: the output of a plain run. The control uses umask 177.
# Symptom: status of map: expected 0, actual 1
. "$(dirname "$0")/../setup.sh" --hosts 3
generate_lanes
chmod 777 .
mask=$([ "${CONTROL:-0}" = 1 ] && echo 177 || echo 277)
run_as_user() {
  timeout 60 flockfork local exec host0 -- env -u FLOCKFORK_POOL setpriv --reuid 4123 --regid 4123 --clear-groups sh -c "umask $mask; $1"
}
run_as_user 'minimap2 -ax sr ref.fa b_1.fq >plain.sam 2>/dev/null' || fail_setup "the plain run has failed"
run_as_user 'flockfork map --clones 2 --input b_1.fq --output out.sam -- minimap2 -ax sr ref.fa {} 2>&1 | grep ^flockfork; test -s out.sam'
check_equal "status of map" 0 $?
exit "$exit_status"
