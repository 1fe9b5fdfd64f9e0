#!/bin/bash
# Defect: if the shared file system is mounted some seconds after the daemons have started, as after a power cut, every accepted job uses its four attempts at once and fails for good. The shipped unit does not wait for remote-fs.target.
# Expected: after a power cut of the whole pool, a detached job starts again and succeeds.
[ -n "$IS_IN_MOUNT_NAMESPACE" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
mount --make-rshared / || exit 2
. "$(dirname "$0")/../setup.sh" --hosts 4
. "$helper_directory/jobs.sh"
trap 'umount --lazy shared; flockfork local down >/dev/null; rm -rf "$work_directory"' EXIT

truncate -s 64M disk.img && mkfs.ext4 -q disk.img && mkdir shared && mount -o loop disk.img shared || exit 2
serve_detached_parent
# The jobs stay queued until the power cut, because their clone hosts are down.
flockfork local fault host2,host3 kill && sleep 4 || exit 2
for index in 1 2 3 4 5 6; do job_ids+=("$(submit_job shared/sample$index --clone-hosts host2,host3)") || exit 2; done

flockfork local fault all kill && flockfork local fault "$stores" kill && umount shared || exit 2
[ -z "$CONTROL" ] || mount -o loop disk.img shared || exit 2
flockfork local fault "$stores" reboot && flockfork local fault all reboot || exit 2
[ -n "$CONTROL" ] || { sleep "${MOUNT_DELAY_SECONDS:-20}" && mount -o loop disk.img shared; } || exit 2

success_count=0
for job_id in "${job_ids[@]}"; do timeout 100 flockfork wait "$job_id" --timeout 60 && success_count=$((success_count + 1)); done
check_equal "jobs that have succeeded" 6 $success_count
exit "$exit_status"
