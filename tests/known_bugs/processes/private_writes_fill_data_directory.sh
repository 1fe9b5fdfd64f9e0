#!/bin/bash
# Defect: one unprivileged user's clone writes a scratch file on a served path until the disk of data_directory is full,
#   through min_free_disk_mib. Another user's clone on that host, which has written 5 bytes, then fails.
#   CONTROL=1 writes only 10 MiB.
# Expected: only the first user's clone fails, and the other user's result is committed.
. "$(dirname "$0")/../setup.sh" --hosts 2 --disk-mib 500 --host-directory local
. "$helper_directory/hosts.sh"

cat >write_scratch.py <<'PYTHON'
import flockfork, os, sys, time

role, marker_directory = sys.argv[1:]

def wait_for_marker(name):
    while not os.path.exists(f"{marker_directory}/{name}"):
        time.sleep(0.1)

with flockfork.fork(1, timeout=30, max_attempts=1) as cluster:
    if cluster.is_clone and role == "small":
        open("small.tmp", "w").write("small")
    elif cluster.is_clone:
        os.system(f"head -c {10 if os.environ.get('CONTROL') == '1' else 600}M /dev/zero >large.tmp")
    try:
        cluster.wait_barrier()
        if not cluster.is_clone:
            os.mkdir(f"{marker_directory}/{role}_written")
            wait_for_marker("large_written" if role == "small" else "finished")
        cluster.wait_barrier()
    except flockfork.FlockforkError:
        os.makedirs(f"{marker_directory}/{role}_written", exist_ok=True)
    if cluster.is_clone:
        cluster.commit_result(b"committed")
    else:
        print(cluster.read_result(1).decode() if cluster.join_clones() else "failed: " + cluster.get_member(1).failure_reason)
PYTHON
mkdir -m 777 markers
run_on_host host0 chmod 1777 . || exit 2
run_as_user() {  # Arguments: user ID, role.
  run_on_host host0 setpriv --reuid "$1" --regid "$1" --clear-groups \
    flockfork run --host host0 -- /usr/bin/python3 "$work_directory/write_scratch.py" "$2" "$work_directory/markers"
}
run_as_user 60001 small >small.out 2>&1 &
small_pid=$!
wait_until 30 test -d markers/small_written || fail_setup "$(cat small.out)"
run_as_user 60002 large >large.out 2>&1 &
wait_until 60 test -d markers/large_written || fail_setup "$(cat large.out)"
wait $small_pid
touch markers/finished; wait
grep -Eq '^committed|has been full|No space|disk' small.out || fail_setup "unrelated failure: $(cat small.out)"
check_equal "the other user's clone" committed "$(cat small.out)"
exit "$exit_status"
