#!/bin/bash
# Defect: a job whose input stream pauses holds all hosts with idle clones. It gives them up for an attached job, but a detached job stays queued without a wait_reason.
# Expected: a job gives up idle hosts while others wait. The control submits the second job without --detach.
. "$(dirname "$0")/../setup.sh" --hosts 5 --set max_clone_count=1
seq 3000 | awk '{ print ">r" $1 "\nACGT" }' >reads.fa && mkfifo stream.fa || exit 2
hosts=(--clone-hosts 'host[1-3]')
flockfork map "${hosts[@]}" --clones 3 --allow-split-dependence --input stream.fa --output first.fa -- cat {} &
first_pid=$!
exec 3>stream.fa
seq 200000 | awk '{ print ">r" $1 "\nACGTACGTACGTACGTACGTACGTACGTACGT" }' >&3
count_clones() { flockfork hosts --json | /usr/bin/python3 -c 'import json, sys; print(sum(row["clone_count"] for row in json.load(sys.stdin)))'; }
for _ in $(seq 100); do
  [ "$(count_clones)" != 3 ] || break
  sleep 0.2
done
[ "$(count_clones)" = 3 ] || exit 2

second_job=("${hosts[@]}" --clones 1 --input reads.fa --output second.fa -- cat {})
if [ "${CONTROL:-0}" = 1 ]; then
  timeout 20 flockfork map "${second_job[@]}" 3>&-
  second_status=$?
else
  job_id=$(flockfork map --detach "${second_job[@]}" 3>&-) || exit 2
  flockfork wait "$job_id" --timeout 20
  second_status=$?
  flockfork inspect "$job_id" | grep -E 'state|wait_reason|controller_host'
fi
check_equal "status of the second job while the first is idle" 0 "$second_status"
exec 3>&-
wait "$first_pid" || exit 2
exit "$exit_status"
