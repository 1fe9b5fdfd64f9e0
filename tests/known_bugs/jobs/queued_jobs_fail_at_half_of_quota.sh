#!/bin/bash
# Defect: `map --detach` accepts jobs until their records fill half of etcd's quota, which is also the limit for forks. The accepted jobs then fail for good with ENOSPC, one after another.
# Expected: a job whose ID was printed succeeds; it waits for room, or its submission is refused.
export ETCD_QUOTA_BACKEND_BYTES=$((3 << 20))
. "$(dirname "$0")/../setup.sh" --hosts 3
. "$helper_directory/jobs.sh"

serve_detached_parent
head -n 8 a_1.fq >small.fq
for host in host0 host1 host2; do flockfork drain $host --no-wait || exit 2; done  # Keeps the jobs queued.
lanes=$(for index in $(seq 100); do echo "$PWD/small.fq"; done | paste -sd,)  # Enlarges each record.
for index in $(seq "$([ -n "$CONTROL" ] && echo 10 || echo 400)"); do
  timeout 60 flockfork map --detach --parent genome --clones 1 --input "$lanes" --output "$index.sam" >>job_ids 2>map.log || break
done
[ -n "$CONTROL" ] || grep -q quota map.log || exit 2
for host in host0 host1 host2; do flockfork drain $host --cancel || exit 2; done

has_outcome() { flockfork jobs >listing && { ! grep -q -w 'queued\|running' listing || grep -F -f job_ids listing | grep -q quota; }; }
wait_until 60 has_outcome
timeout 30 flockfork jobs --state failed >failed_jobs || exit 2
echo "accepted jobs: $(wc -l <job_ids)"
sed -n 2p failed_jobs | cut -c 1-24,100-
check_equal "accepted jobs that have failed for the quota" 0 "$(grep -F -f job_ids failed_jobs | grep -c quota)"
exit "$exit_status"
