#!/bin/bash
# Defect: a scheduler whose host reaches etcd but no other host keeps its role. It can start controllers
#   only on itself, so every job of the pool makes all four attempts there and fails, or stays queued.
# Expected: the jobs succeed "while any one host at a time is ... cut off" (docs/guarantees.md#jobs).
# CONTROL=1 cuts the host off from etcd too.
. "$(dirname "$0")/../setup.sh" --hosts 6
. "$helper_directory/jobs.sh"
generate_lanes
serve_minimap2
mapfile -t other_hosts < <(list_hosts | grep -vxFf <(list_image_hosts))
scheduler_host=${other_hosts[0]} submitting_host=${other_hosts[1]} drained_host=${other_hosts[2]}

submit_job() {  # Arguments: submitting host, output, further options.
  timeout 60 flockfork map --host "$1" --detach --parent genome --clones 1 --input a_1.fq --output "${@:2}"
}

# A queued job makes its submitting host the scheduler, and keeps it so.
timeout 60 flockfork drain "$drained_host" &>/dev/null || fail_setup drain
submit_job "$scheduler_host" queued.sam --clone-hosts "$drained_host" >/dev/null || exit 2
wait_until 10 grep -q 'now schedules jobs' "$FLOCKFORK_POOL/$scheduler_host/log" || fail_setup "another scheduler"
if [ "$CONTROL" = 1 ]; then
  flockfork local fault "$scheduler_host" isolate || exit 2
else
  cut_links_to_hosts "$scheduler_host"
fi
job_id=$(submit_job "$submitting_host" a.sam) || exit 2
flockfork wait "$job_id" --timeout 100
check_equal "status of wait" 0 $?
check_equal "records" 1000 "$(count_records a.sam)"
flockfork logs "$job_id" | grep 'controller of epoch'
exit "$exit_status"
