#!/bin/bash
# Defect: the host that launches a stored image runs no clone. If one replica's host is lost and the other
#   is the job's only clone host, the controller launches the image there, and the detached job fails at once.
# Expected: the job succeeds "while any one host at a time is killed" (docs/guarantees.md#jobs).
# CONTROL=1 kills a host without a replica.
. "$(dirname "$0")/../setup.sh" --hosts 5
. "$helper_directory/jobs.sh"
generate_lanes
serve_minimap2
mapfile -t image_hosts < <(list_image_hosts)
mapfile -t other_hosts < <(list_hosts | grep -vxFf <(list_image_hosts))
lost_host=${image_hosts[0]}
[ "$CONTROL" = 1 ] && lost_host=${other_hosts[1]}
flockfork local fault "$lost_host" kill || exit 2
job_id=$(timeout 60 flockfork map --host "${other_hosts[0]}" --detach --parent genome --clones 1 \
  --clone-hosts "${image_hosts[1]}" --input a_1.fq --output a.sam) || exit 2
flockfork wait "$job_id" --timeout 80
check_equal "status of wait" 0 $?
check_equal "records" 1000 "$(count_records a.sam)"
exit "$exit_status"
