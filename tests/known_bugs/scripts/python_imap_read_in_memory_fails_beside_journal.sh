#!/bin/bash
# Defect: if the database is in /dev/shm, an item's read through the parent's connection fails with "disk I/O error"
# while the parent has a large transaction that began after the call. CONTROL=1 puts the database on disk.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork, os, sqlite3, tempfile, time
def wait_for_file(path):
    while not os.path.exists(path):
        time.sleep(0.01)
def read_sum(_):
    open("started", "w").close()
    wait_for_file("updated")
    return database.execute("select sum(n) from t").fetchone()[0]
with tempfile.TemporaryDirectory(dir="." if os.getenv("CONTROL") == "1" else "/dev/shm") as directory:
    database = sqlite3.connect(directory + "/database")
    database.execute("create table t(n, padding)")
    database.executemany("insert into t values (1, ?)", [("x" * 200,)] * 20_000)
    database.commit()
    values = flockfork.imap(read_sum, [0], 1)
    wait_for_file("started")
    database.execute("update t set n = 2")
    open("updated", "w").close()
    print(*values)
PYTHON
check_equal sum 20000 "$(timeout 120 flockfork run -- /usr/bin/python3 parent.py </dev/null 2>&1 | grep -E '^[0-9]+$|Error' | tail -1)"
exit "$exit_status"
