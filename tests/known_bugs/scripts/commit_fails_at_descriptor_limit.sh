#!/bin/bash
# Defect: a commit fails while its daemon has descriptors for the call, but too few for its further steps. If it cannot store its local replica and the pool has no third host, it hangs even after the limit is raised.
# Expected: it waits, and succeeds once the limit is raised. The control never lowers the limit.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork, os, resource, sys, time
daemon_pid = int(sys.argv[1])
limits = resource.prlimit(daemon_pid, resource.RLIMIT_NOFILE)
failed_count = 0
for free_count in range(1, 7):
    cluster = flockfork.fork(1, timeout=120, max_attempts=1)
    if cluster.is_clone:
        while not os.path.exists(f"start{free_count}"):
            time.sleep(0.02)
        cluster.commit_result(b"result")
        os._exit(0)
    time.sleep(0.7)
    free_fds = sorted(set(range(10_000)) - set(map(int, os.listdir(f"/proc/{daemon_pid}/fd"))))
    if not os.environ.get("CONTROL"):
        resource.prlimit(daemon_pid, resource.RLIMIT_NOFILE, (free_fds[free_count], limits[1]))
    os.mkdir(f"start{free_count}")
    time.sleep(1)
    resource.prlimit(daemon_pid, resource.RLIMIT_NOFILE, limits)
    try:
        failed_count += 1 - cluster.join_clones(8)
    except TimeoutError:
        failed_count += 1
        break
print(failed_count)
PYTHON
daemon_pid=$(flockfork local status | awk '$1 == "host1" {print $3}')
failed_count=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py "$daemon_pid") || exit 2
check_equal "failed commits" 0 "$failed_count"
exit "$exit_status"
