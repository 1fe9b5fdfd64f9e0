#!/bin/bash
# Defect: a copied file has the modification time from before its copy. If another process starts to write an SQLite database in
# between, an item reads the partial transaction through the parent's connection. In the control, that process does not write.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >writer.py <<'PYTHON'
import os, sqlite3, time
database = sqlite3.connect("database")
database.executescript("pragma cache_size=5; pragma synchronous=off")
while not os.getenv("CONTROL"):
    database.execute("update t set n = n + 1")
    time.sleep(0.02)
    database.commit()
    time.sleep(0.03)
PYTHON
cat >parent.py <<'PYTHON'
import flockfork, sqlite3, subprocess, sys
database = sqlite3.connect("database")
database.execute("create table t(n, padding)")
database.executemany("insert into t values (1, ?)", [("x" * 200,)] * 3000)
database.commit()
def is_torn(_):
    return database.execute("select count(distinct n) from t").fetchone()[0] != 1
def has_torn_read():
    try:
        return flockfork.map(is_torn, [0], 1)[0]
    except (sqlite3.OperationalError, flockfork.UnsupportedStateError):
        return False
writer = subprocess.Popen([sys.executable, "writer.py"])
try:
    print(any(has_torn_read() for _ in range(100)))
finally:
    writer.kill()
PYTHON
actual=$(timeout 200 flockfork run -- /usr/bin/python3 parent.py </dev/null) || exit 2
check_equal "a call returned a torn read" False "$actual"
exit "$exit_status"
