#!/bin/bash
# Defect: a detached job with --queue-timeout-seconds 5 has run for a while when its controller's daemon restarts. A waiting job takes
#   the freed hosts, the timeout applies again to the successor's fork, and the job fails for good 5 s later.
# Expected: the option limits the wait for the first host (docs/map.md#options), and the job survives the restart.
#   After the loss of every host it waits at least restart_timeout_seconds.
# CONTROL=1 leaves the restart out.
. "$(dirname "$0")/../setup.sh" --hosts 4 --set max_clone_count=1
. "$helper_directory/jobs.sh"
build_aligner 500000
generate_reads 12000 reads.fq
flockfork serve genome --detach -- "${aligner[@]}" >/dev/null || exit 2
hosts=$(printf '%s\n' pool/host*/data/images/*/* | cut -d/ -f2 | sort -u | grep -vxFf - <(printf 'host%d\n' 0 1 2 3) | head -n 1)  # Without a replica.
options=(--parent genome --clones 1 --clone-hosts "$hosts" --allow-split-dependence --input reads.fq)
job_id=$(flockfork map --detach --queue-timeout-seconds 5 --output first.sam "${options[@]}") || exit 2
wait_until 30 has_running_job || fail_setup "the job did not start"
generate_reads 30000 more_reads.fq
timeout 100 flockfork map --host "$(printf '%s\n' pool/host*/data/images/*/* | cut -d/ -f2 | head -n 1)" --output second.sam "${options[@]/#reads.fq/more_reads.fq}" 2>second.log &
sleep 2
has_job_state "$job_id" running || fail_setup "the job has ended too early"
[ -n "${CONTROL:-}" ] || flockfork local fault "$(get_job_field "$job_id" controller_host)" restart || exit 2
start_seconds=$SECONDS
flockfork wait "$job_id" --timeout 90
wait_status=$?
check_equal "status of wait after $((SECONDS - start_seconds)) s" 0 $wait_status
kill $! 2>/dev/null
wait
exit "$exit_status"
