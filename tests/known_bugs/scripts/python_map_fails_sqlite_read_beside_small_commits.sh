#!/bin/bash
# Defect: a thread commits one row to another table 4 times a second (rollback mode), and some calls
# fail with "disk I/O error". The control has no such thread. Timing-dependent.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork, os, sqlite3, threading, time
database = sqlite3.connect("database")
database.executescript("create table t(n, padding); create table log(n)")
database.executemany("insert into t values (1, ?)", [("x" * 200,)] * 50_000)
database.commit()
def write_log():
    connection = sqlite3.connect("database")
    while True:
        connection.executescript("insert into log values (1)")
        time.sleep(0.25)
if os.getenv("CONTROL") != "1":
    threading.Thread(target=write_log, daemon=True).start()
failure_count = 0
for _ in range(40):
    try:
        assert flockfork.map(lambda _: database.execute("select sum(n) from t").fetchone(), [0], 1) == [(50_000,)]
    except sqlite3.OperationalError:
        failure_count += 1
print(failure_count)
PYTHON
check_equal "failed calls of 40" 0 "$(timeout 200 flockfork run -- /usr/bin/python3 parent.py </dev/null 2>&1 | tail -1)"
exit "$exit_status"
