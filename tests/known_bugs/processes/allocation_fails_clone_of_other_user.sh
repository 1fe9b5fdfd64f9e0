#!/bin/bash
# Defect: one user's clone takes all inodes of data_directory's disk, or all of its space with one fallocate. The clone
#   of another user, which has written 5 bytes before, then fails.
# Expected: only the clone that has filled the disk fails. In the control, it takes a tenth.
# Symptom: (?s)space: expected committed, actual .*has been full.*inodes: expected committed, actual .*has been full
[ -n "$IS_IN_MOUNT_NAMESPACE" ] || IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount "$0" "$@"
. "$(dirname "$0")/../setup.sh" --hosts 2 --host-directory local --set min_free_disk_mib=1
chmod 755 . && truncate -s 200M disk.img && mkfs.ext4 -q -m 0 -N 2000 disk.img || exit 2
flockfork local fault host1 kill-daemon >/dev/null || exit 2
setsid --fork flockfork local exec host1 -- unshare --mount sh -ec 'mount -o loop disk.img "$FLOCKFORK_POOL/host1/data"
  exec flockforkd --config "$FLOCKFORK_POOL/host1/flockforkd.toml"' &>>pool/host1/log </dev/null
has_restarted() { (($(grep -c ' is ready at ' pool/host1/log) > 1)); }
wait_until 120 has_restarted || exit 2
cat >parent.py <<'PYTHON'
import contextlib, flockfork, os, subprocess, sys, time

divisor = 10 if os.environ.get("CONTROL") == "1" else 1

def fill_disk(resource):
    fd = os.open("large", os.O_WRONLY | os.O_CREAT)
    space = os.fstatvfs(fd)
    with contextlib.suppress(OSError):
        if resource == "space":
            os.posix_fallocate(fd, 0, (space.f_bavail * space.f_frsize - (1 << 20)) // divisor)
        for index in range(space.f_favail // divisor if resource == "inodes" else 0):
            os.mknod(f"empty{index}")
    time.sleep(1)

role, resource = sys.argv[1:]
with flockfork.fork(1, timeout=60, max_attempts=1) as cluster:
    if role == "filler":
        if cluster.is_clone:
            fill_disk(resource)
            os._exit(1)
        cluster.join_clones()
        sys.exit()
    if cluster.is_clone:
        with open("small", "w") as file:
            file.write("small")
    cluster.wait_barrier()
    if not cluster.is_clone:
        user = ["setpriv", "--reuid=33", "--regid=33", "--clear-groups"]
        subprocess.run([*user, "flockfork", "run", "--", sys.executable, __file__, "filler", resource], check=True)
    cluster.wait_barrier()
    if cluster.is_clone:
        cluster.commit_result(b"committed")
    else:
        print(cluster.read_result(1).decode() if cluster.join_clones() else cluster.get_member(1).failure_reason)
PYTHON
for resource in space inodes; do
  actual=$(timeout 120 flockfork local exec host0 -- sh -ec 'cd local; chmod 1777 .; exec flockfork run -- /usr/bin/python3 "$@"' \
    sh "$PWD/parent.py" writer $resource) || exit 2
  check_equal $resource committed "$actual"
done
exit "$exit_status"
