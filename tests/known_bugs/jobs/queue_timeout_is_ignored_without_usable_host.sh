#!/bin/bash
# Defect: a detached job stays queued beyond --queue-timeout-seconds, without a wait_reason, while all
#   of its --clone-hosts are draining or down. Only a controller reports the timeout, and none can start.
# Expected: the job fails after its queue timeout, as an attached job does, or is refused.
# CONTROL=1 runs the same job attached.
. "$(dirname "$0")/../setup.sh" --hosts 4
. "$helper_directory/jobs.sh"
generate_lanes
serve_minimap2
timeout 60 flockfork drain host3 &>/dev/null || fail_setup drain
options=(--parent genome --clones 1 --clone-hosts host3 --queue-timeout-seconds 3 --input a_1.fq --output a.sam)
if [ "$CONTROL" = 1 ]; then
  timeout 30 flockfork map "${options[@]}"
  check_equal "status of map" 1 $?
  exit "$exit_status"
fi
if ! job_id=$(timeout 60 flockfork map --detach "${options[@]}" 2>map.log); then
  cat map.log
  grep -q host3 map.log && exit 0
  exit 2
fi
flockfork wait "$job_id" --timeout 30
check_equal "status of wait, 30 s after a timeout of 3 s" 1 $?
flockfork inspect "$job_id" --json | jq -c '{state, wait_reason, failure_reason}'
exit "$exit_status"
