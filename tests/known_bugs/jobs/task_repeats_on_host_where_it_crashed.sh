#!/bin/bash
# Defect: one clone host lacks a mount of files.host_paths, in which each task opens a file. A task that has crashed there runs there again until the job fails, although two healthy hosts run the job.
# Expected: one host's missing mount only delays the job. The control gives every host the mount.
[ -n "$IS_IN_MOUNT_NAMESPACE" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
root_directory=$(mktemp -d) && shared=$root_directory/shared && mount --mkdir -t tmpfs tmpfs "$shared" || exit 2
# With --host-directory, each daemon has its own mount namespace.
. "$(dirname "$0")/../setup.sh" --hosts 4 --host-directory "$root_directory/private" --set "files.host_paths=[\"$shared\"]"
trap 'flockfork local down >/dev/null; umount --lazy "$shared"; rm -rf "$work_directory" "$root_directory"' EXIT
seq 100000 | awk '{ print ">r" $1 "\nACGTACGTACGTACGTACGTACGTACGTACGT" }' >reads.fa && echo names >"$shared/table" || exit 2
daemon_pid=$(flockfork local status --json | /usr/bin/python3 -c 'import json, sys; print(*(row["pid"] for row in json.load(sys.stdin) if row["host"] == "host2"))')
[ "${CONTROL:-0}" = 1 ] || nsenter --target "$daemon_pid" --mount umount "$shared" || exit 2

cat >annotate_reads.py <<'PYTHON'
import sys, time
text = open(sys.argv[1]).read()
open(sys.argv[2]).read()
time.sleep(0.5)
sys.stdout.write(text)
PYTHON
timeout 100 flockfork map --clones 3 --allow-split-dependence --input reads.fa --output out.fa -- /usr/bin/python3 annotate_reads.py {} "$shared/table"
check_equal "status of map" 0 $?
[ "$exit_status" != 0 ] || cmp reads.fa out.fa || exit 2
exit "$exit_status"
