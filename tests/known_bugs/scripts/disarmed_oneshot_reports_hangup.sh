#!/bin/bash
# An EPOLLONESHOT target is disarmed at the fork; in the clone it reports a later hang-up, because the restore disarms only a target that has already hung up.
# Expected: no event, as in the parent. The control hangs up before the fork.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork, os, select, socket
reader, writer = socket.socketpair()
poller = select.epoll()
poller.register(reader, select.EPOLLIN | select.EPOLLONESHOT)
writer.send(b"x")
assert poller.poll(0)
if os.environ.get("CONTROL"):
    writer.close()
with flockfork.fork(1, timeout=120) as cluster:
    writer.close()
    event_count = len(poller.poll(0.5))
    if cluster.is_clone:
        cluster.commit_result(b"%d" % event_count)
    else:
        assert event_count == 0
        print(cluster.read_result(1).decode() if cluster.join_clones() else cluster.get_member(1).failure_reason)
PYTHON
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "events in the clone" "0" "$actual"
exit "$exit_status"
