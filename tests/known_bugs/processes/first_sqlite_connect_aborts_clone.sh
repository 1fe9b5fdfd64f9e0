#!/bin/bash
# Defect: another thread of the parent runs a query during
# Python's map. An item's own sqlite3.connect waits for a global mutex of SQLite, and the clone aborts
# in every attempt.
# Expected: all of up to 12 jobs return their row.
# CONTROL=1 starts no querying thread.
. "$(dirname "$0")/../setup.sh" --hosts 3
cat >parent.py <<'PYTHON'
import flockfork, os, sqlite3, threading

QUERY = """with recursive numbers(value) as (select 1 union all select value + 1 from numbers where value < 20000)
           select count(distinct printf('%d', value)) from numbers"""

def query_forever():
    while True:
        sqlite3.connect(":memory:").execute(QUERY).fetchall()

def select_value(value):
    return sqlite3.connect(":memory:").execute("select ?", [value]).fetchone()[0]

if not os.environ.get("CONTROL"):
    threading.Thread(target=query_forever, daemon=True).start()
try:
    for index in range(12):
        assert flockfork.map(select_value, [index], 1, max_attempts=1, queue_timeout=60) == [index]
    print("none", flush=True)
except flockfork.CloneFailedError as error:
    print(error, flush=True)
os._exit(0)
PYTHON
actual=$(timeout 110 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "failure" none "$actual"
exit "$exit_status"
