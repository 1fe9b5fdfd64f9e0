#!/bin/bash
# Defect: after a power cut, a detached job fails for good if other hosts boot over 80 s before the two
#   that hold its parent's image. Each controller gives up after 20 s, which counts as one of four attempts.
# Expected: the job starts again and succeeds (docs/guarantees.md#jobs).
# CONTROL=1 boots the hosts with the image first, and the others later.
. "$(dirname "$0")/../setup.sh" --hosts 5
. "$helper_directory/jobs.sh"
generate_lanes
wgsim -S 3 -N 150000 -1 100 -2 100 ref.fa large.fq /dev/null &>/dev/null || exit 2
serve_minimap2
image_hosts=$(list_image_hosts | paste -sd,)
other_hosts=$(list_hosts | grep -vxFf <(list_image_hosts) | paste -sd,)
[ -n "$image_hosts" ] && [ -n "$other_hosts" ] || fail_setup "no hosts of the image"
job_ids=()
for sample in 1 2 3; do
  job_ids+=("$(timeout 60 flockfork map --detach --parent genome --clones 3 --input large.fq \
    --output $sample.bam --sort)") || exit 2
done
flockfork local fault all kill && flockfork local fault store0,store1,store2 kill || exit 2
[ -e 3.bam ] && fail_setup "the last job ended before the power cut"

early_hosts=$other_hosts late_hosts=$image_hosts
[ "$CONTROL" = 1 ] && early_hosts=$image_hosts late_hosts=$other_hosts
flockfork local fault store0,store1,store2 reboot && flockfork local fault "$early_hosts" reboot || exit 2
flockfork wait "${job_ids[2]}" --timeout 100 &>/dev/null  # The delay of the late hosts.
flockfork local fault "$late_hosts" reboot || exit 2
for sample in 1 2 3; do
  flockfork wait "${job_ids[sample - 1]}" --timeout 60
  check_equal "status of wait for sample $sample" 0 $?
  check_equal "records of sample $sample" 150000 "$(count_records $sample.bam)"
done
exit "$exit_status"
