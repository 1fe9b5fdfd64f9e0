#!/bin/bash
# Defect: the scheduler starts controllers on a host whose data_directory is full. With an input that the
#   controller decodes (zstd, bzip2, xz or BAM), the detached job then fails for good at its first attempt,
#   although all other hosts are healthy.
# Expected: a host at min_free_disk_mib only refuses work, and the job succeeds on the others
#   (docs/jobs.md#faults, docs/operations.md#settings).
# CONTROL=1 leaves the disk free.
. "$(dirname "$0")/../setup.sh" --hosts 4 --disk-mib 128 --set min_free_disk_mib=16
. "$helper_directory/jobs.sh"
generate_lanes
zstd -q b_1.fq || exit 2
serve_minimap2
full_host=$(list_hosts | grep -vxFf <(list_image_hosts) | head -1)
[ "$CONTROL" = 1 ] || flockfork local fault "$full_host" fill-disk || exit 2
sleep 5
job_ids=()
for sample in $(seq 12); do
  job_ids+=("$(timeout 60 flockfork map --detach --parent genome --clones 2 --input b_1.fq.zst --output "$sample".bam --sort)") || exit 2
done
failure_count=0
for job_id in "${job_ids[@]}"; do
  flockfork wait "$job_id" --timeout 60 2>wait.log && continue
  echo "controller on $(flockfork logs "$job_id" | grep -o 'epoch .* runs on .*' | paste -sd,): $(cat wait.log)"
  grep -q 'no space' wait.log || exit 2
  failure_count=$((failure_count + 1))
done
check_equal "failed jobs with one full disk, on $full_host" 0 $failure_count
exit "$exit_status"
