#!/bin/bash
# Defect: one clone host lacks the shared mount, and the other is busy. The job's clone restarts on the faulty host until it has no attempt left, and the job fails.
# Expected: one host's missing mount only delays the job. The control leaves the other host idle, and CONTROL=2 gives both hosts the mount.
[ -n "$IS_IN_MOUNT_NAMESPACE" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
root_directory=$(mktemp -d) && shared=$root_directory/shared && mount --mkdir -t tmpfs tmpfs "$shared" || exit 2
# With --host-directory, each daemon has its own mount namespace.
. "$(dirname "$0")/../setup.sh" --hosts 4 --set max_clone_count=1 --host-directory "$root_directory/private"
trap 'flockfork local down >/dev/null; umount --lazy "$shared"; rm -rf "$work_directory" "$root_directory"' EXIT
seq 3000 | awk '{ print ">r" $1 "\nACGT" }' >"$shared/reads.fa" || exit 2
daemon_pid=$(flockfork local status --json | /usr/bin/python3 -c 'import json, sys; print(*(row["pid"] for row in json.load(sys.stdin) if row["host"] == "host2"))')
[ "${CONTROL:-0}" = 2 ] || nsenter --target "$daemon_pid" --mount umount "$shared" || exit 2
[ -e "$shared/reads.fa" ] || exit 2

cat >occupy_host.py <<'PYTHON'
import flockfork, sys, time
with flockfork.fork(1, timeout=60) as cluster:
    if cluster.is_clone:
        time.sleep(25)
    else:
        open(sys.argv[1], "w").close()
PYTHON
if [ "${CONTROL:-0}" != 1 ]; then
  timeout 100 flockfork run --clone-hosts host1 -- /usr/bin/python3 occupy_host.py is_occupied &
  for _ in $(seq 600); do [ -e is_occupied ] || sleep 0.1; done
  [ -e is_occupied ] || exit 2
fi

run_map() {  # Arguments: output name, further options.
  timeout 100 flockfork local exec host0 -- env -u FLOCKFORK_POOL flockfork map --clones 2 --clone-hosts host1,host2 \
    --input "$shared/reads.fa" --output "$shared/$1" "${@:2}" -- cat {}
}
run_map attached.fa --data-path direct
check_equal "status of the attached job" 0 $?
job_id=$(run_map detached.fa --detach) || exit 2
timeout 100 flockfork wait "$job_id"
check_equal "status of the detached job" 0 $?
wait
exit "$exit_status"
