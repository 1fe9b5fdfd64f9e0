#!/bin/bash
# Defect: a controller's host that reaches etcd but no other host keeps its lease, so no successor starts.
#   The clones fail with "cannot reach the task queue" and restart without limit, and the job never ends.
# Expected: the job succeeds "while any one host at a time is ... cut off" (docs/guarantees.md#jobs).
# CONTROL=1 cuts the host off from etcd too.
. "$(dirname "$0")/../setup.sh" --hosts 6
. "$helper_directory/jobs.sh"
generate_lanes
wgsim -S 3 -N 200000 -1 100 -2 100 ref.fa large.fq /dev/null &>/dev/null || exit 2
serve_minimap2

# A clone on the controller's own host would finish the job alone.
start_job_with_remote_clone() {
  job_id=$(timeout 60 flockfork map --detach --parent genome --clones 1 --input large.fq --output a.bam --sort) || exit 2
  wait_until 30 has_job_state "$job_id" running || fail_setup "the job does not run"
  controller_host=$(get_job_field "$job_id" controller_host)
  flockfork inspect "$(get_job_field "$job_id" fork_id)" | grep -qw "$controller_host" || return 0
  flockfork remove "$job_id"
  return 1
}

wait_until 30 start_job_with_remote_clone || fail_setup "each job had its clone on the controller's host"
if [ "$CONTROL" = 1 ]; then
  flockfork local fault "$controller_host" isolate || exit 2
else
  cut_links_to_hosts "$controller_host"
fi
has_job_state "$job_id" running || fail_setup "the job ended before the fault"
flockfork wait "$job_id" --timeout 80
check_equal "status of wait" 0 $?
check_equal "records" 200000 "$(count_records a.bam)"
flockfork inspect "$(get_job_field "$job_id" fork_id)" | tail -4
exit "$exit_status"
