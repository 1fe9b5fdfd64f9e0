#!/bin/bash
# Defect: while an attached job waits for its daemon, retention deletes its abandoned fork. When the daemon returns, the job takes the
#   missing fork for a `remove` and fails. With the defaults that takes 1,000 later forks or a day; this script sets 5 s.
# Expected: the loss of only its daemon, however long, does not end the job.
# CONTROL=1 keeps the default retention.
[ -n "$CONTROL" ] || pool_options=(--set retention.max_age_seconds=5)
. "$(dirname "$0")/../setup.sh" --hosts 4 "${pool_options[@]}"
. "$helper_directory/jobs.sh"
build_aligner 100000
generate_reads 20000 reads.fq
timeout 170 flockfork map --host host3 --clones 2 --input reads.fq --output out.sam -- "${aligner[@]}" 2>map.log &
map_pid=$!
wait_until 30 has_running_job || fail_setup "the job did not start: $(cat map.log)"
flockfork local fault host3 kill-daemon || exit 2
has_no_fork() { [ "$(flockfork forks --json | grep -c fork_id)" = 0 ]; }
wait_until 70 has_no_fork
flockfork local fault host3 restart || exit 2
wait $map_pid
check_equal "status of map" 0 $?
tail -n 2 map.log
check_equal "records" 20000 "$(grep -vc '^@' out.sam)"
exit "$exit_status"
