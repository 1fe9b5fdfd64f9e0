#!/bin/bash
# Defect: a fork makes another thread's blocked recvmsg with MSG_WAITALL and a control buffer return a partial count.
# Expected: the call waits for all its bytes. The control does not fork.
# Symptom: expected ab, actual a$
# Race: the thread must be blocked at the fork.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork, os, select, socket, threading, time
reader, writer = socket.socketpair()
writer.send(b"a")
replies = []
thread = threading.Thread(target=lambda: replies.append(reader.recvmsg(2, 64, socket.MSG_WAITALL)[0]), daemon=True)
thread.start()
while select.select([reader], [], [], 0)[0]:
    time.sleep(0.01)
if not os.environ.get("CONTROL"):
    with flockfork.fork(1, timeout=120):
        pass
writer.send(b"b")
thread.join()
print(replies[0].decode())
PYTHON
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "bytes that the parent received" ab "$actual"
exit "$exit_status"
