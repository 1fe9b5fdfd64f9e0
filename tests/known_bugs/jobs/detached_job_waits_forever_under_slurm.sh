#!/bin/bash
# Defect: with slurm.require_allocation on the compute nodes, as docs/slurm.md says, `map --detach` on a login host is accepted. Every node refuses its controller, and the job stays queued for ever, without a reason and beyond its queue timeout.
# Expected: `map --detach` is refused in such a pool, or the job fails and names the setting.
export SLURM_CONF=/nonexistent  # No clone starts, so no daemon needs Slurm.
. "$(dirname "$0")/../setup.sh" --hosts 3
. "$helper_directory/jobs.sh"

sed -i '1i max_clone_count = 0' "$FLOCKFORK_POOL/host0/flockforkd.toml"
for host in host1 host2 ${CONTROL:+host0}; do
  printf '\n[slurm]\nrequire_allocation = true\n' >>"$FLOCKFORK_POOL/$host/flockforkd.toml"
done
flockfork local fault all restart || exit 2
serve_detached_parent
if ! job_id=$(submit_job sample --queue-timeout-seconds 10 2>map.log); then
  cat map.log
  grep -q require_allocation map.log && exit 0 || exit 2
fi
timeout 100 flockfork wait "$job_id" --timeout 45 2>wait.log
status=$?
flockfork inspect "$job_id" | grep 'state\|reason'
[ $status != 1 ] || grep -q -i 'allocation\|timeout\|timed out' wait.log || exit 2
check_equal "status of wait" 1 $status
exit "$exit_status"
