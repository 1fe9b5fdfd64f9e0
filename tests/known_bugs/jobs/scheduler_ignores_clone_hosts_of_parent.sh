#!/bin/bash
# Defect: the scheduler does not know the --clone-hosts of `serve --detach`. It starts controllers on other
#   hosts, and without room. While that host is drained, eight such jobs block all further jobs of the
#   user, also those with a high priority for the idle rest of the pool.
# Expected: a queued job "is only a record until a host has room for one clone", and its controller runs
#   "on one of the job's clone hosts" (docs/jobs.md).
# CONTROL=1 gives the jobs the same --clone-hosts.
. "$(dirname "$0")/../setup.sh" --hosts 5
. "$helper_directory/jobs.sh"
generate_lanes
serve_minimap2
timeout 60 flockfork serve restricted --detach --clone-hosts host4 -- minimap2 -t1 -ax sr ref.fa {} &>serve.log ||
  fail_setup "serve: $(cat serve.log)"
timeout 60 flockfork drain host4 &>/dev/null || fail_setup drain
options=()
[ "$CONTROL" = 1 ] && options=(--clone-hosts host4)
for sample in $(seq 8); do
  timeout 60 flockfork map --detach --parent restricted --clones 1 "${options[@]}" --input a_1.fq \
    --output "$sample".sam >/dev/null || exit 2
done
sleep 1
job_id=$(timeout 60 flockfork map --detach --priority high --parent genome --clones 1 --input a_1.fq --output a.sam) || exit 2
flockfork wait "$job_id" --timeout 30
check_equal "status of wait for a job that four idle hosts could run" 0 $?
exit "$exit_status"
