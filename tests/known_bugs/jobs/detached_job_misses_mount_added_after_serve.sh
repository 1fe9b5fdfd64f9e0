#!/bin/bash
# Defect: the workers of a detached job have the mounts of the parent's capture, and must open the input
#   themselves. If all hosts have mounted the input's file system since `serve --detach`, as for a new
#   project or an automount, `map --detach` prints a job ID and the job fails. It succeeds without --detach.
# Expected: the job succeeds, or `map --detach` refuses it and names the mount.
# CONTROL=1 mounts the file system before `serve`.
if [ -z "$HAS_MOUNT_NAMESPACE" ]; then
  HAS_MOUNT_NAMESPACE=1 exec unshare --mount --propagation private "$0"
fi
mount --make-rshared / || exit 2  # Only within this namespace, so that the pool's hosts get the mount.
. "$(dirname "$0")/../setup.sh" --hosts 4
trap 'flockfork local down >/dev/null; umount -l "$work_directory/project"; rm -rf "$work_directory"' EXIT
. "$helper_directory/jobs.sh"
generate_lanes
mkdir project
mount_project() { mount -t tmpfs -o size=32m project project && cp a_1.fq project/ || exit 2; }
[ "$CONTROL" = 1 ] && mount_project
serve_minimap2
[ "$CONTROL" = 1 ] || mount_project
for host in $(list_hosts); do
  flockfork local exec "$host" -- test -f "$PWD/project/a_1.fq" || fail_setup "$host lacks the mount"
done

options=(--parent genome --clones 2 --input project/a_1.fq)
timeout 60 flockfork map "${options[@]}" --output project/attached.bam 2>map.log ||
  fail_setup "attached job: $(cat map.log)"
if ! job_id=$(timeout 60 flockfork map --detach "${options[@]}" --output project/detached.bam 2>map.log); then
  cat map.log
  grep -qi 'mount' map.log && exit 0
  exit 2
fi
flockfork wait "$job_id" --timeout 80
check_equal "status of wait" 0 $?
check_equal "records" 1000 "$(count_records project/detached.bam)"
exit "$exit_status"
