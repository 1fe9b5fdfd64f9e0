#!/bin/bash
# Defect: a job whose wrapper script fails over 5 s after the aligner exits with status 1, but its fork is listed as succeeded.
# Expected: the listing agrees with the exit status of map. In the control, the script succeeds.
. "$(dirname "$0")/../setup.sh" --hosts 2
generate_lanes
timeout 240 flockfork map --clones 1 --input a_1.fq --output out.sam -- \
  sh -c 'minimap2 -t 1 -ax sr ref.fa "$0"; sleep 7; [ -n "$CONTROL" ]' '{}'
succeeded_job_count=$(($? == 0))
check_equal "succeeded forks" "$succeeded_job_count" "$(flockfork forks | grep -c succeeded)"
exit "$exit_status"
