#!/bin/bash
# Defect: another thread of the parent opens or closes a WAL database during Python's map. An item's
# own sqlite3.connect to a file waits for the mutex of SQLite's VFS, and the clone aborts.
# Expected: all of up to 40 jobs return their row.
# CONTROL=1 starts no such thread.
# Symptom: item 0 failed: .* signal 6
# Race: the thread must hold the mutex at the fork.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import contextlib, flockfork, os, sqlite3, threading

def select_value(path, value):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute("pragma journal_mode=wal")
        return connection.execute("select ?, count(*) from sqlite_master", [value]).fetchone()[0]

def connect_forever():
    while True:
        select_value("parent.db", 0)

if not os.environ.get("CONTROL"):
    threading.Thread(target=connect_forever, daemon=True).start()
try:
    for index in range(40):
        run_item = lambda value: select_value("item.db", value)
        assert flockfork.map(run_item, [index], 1, max_attempts=1, queue_timeout=60) == [index]
    print("none", flush=True)
except flockfork.CloneFailedError as error:
    print(error, flush=True)
os._exit(0)
PYTHON
actual=$(timeout 300 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "failure" none "$actual"
exit "$exit_status"
