#!/bin/bash
# Defect: a detached job's two clone hosts have its image, so one launches it and runs no clone. If the other's disk is full, the job waits.
# Expected: a fault of one host only delays a job. The control fills no disk.
# Symptom: exit status of wait: expected 0, actual 124
# Race: the job runs if the full host launches it.
. "$(dirname "$0")/../setup.sh" --hosts 4 --disk-mib 256 --set min_free_disk_mib=16
printf '>read\nA\n' >reads.fa
timeout 60 flockfork serve copy --detach -- cat '{}' >/dev/null || exit 2
clone_hosts=$(grep -Eoh 'stored on host[0-9] and host[0-9]' "$FLOCKFORK_POOL"/host*/log | grep -Eo 'host[0-9]' | paste -sd,)
[ "${CONTROL:-0}" = 1 ] || flockfork local fault "${clone_hosts##*,}" fill-disk || exit 2
sleep 3
for index in 1 2 3; do
  job_id=$(flockfork map --detach --parent copy --clones 1 --clone-hosts "$clone_hosts" --input reads.fa --output "$index.fa") || exit 2
  flockfork wait "$job_id" --timeout 12
  check_equal "exit status of wait" 0 $?
  [ "$exit_status" = 0 ] || break
done
exit "$exit_status"
