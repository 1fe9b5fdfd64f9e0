#!/bin/bash
# Defect: PRAGMA query_only in the clone expires the parent's running statements. An item that continues a cursor with a subquery
# or a union gets "abort due to ROLLBACK". In the control, the parent commits before map.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork, os, sqlite3
database = sqlite3.connect("database")
database.execute("create table t(n)")
database.executemany("insert into t values (?)", [(index,) for index in range(10)])
if os.getenv("CONTROL"):
    database.commit()
cursor = database.execute("select n from t union all select n from t")
print(flockfork.map(lambda _: len(cursor.fetchall()), [0], 1))
PYTHON
check_equal "row count" "[20]" "$(timeout 120 flockfork run -- /usr/bin/python3 parent.py </dev/null 2>&1 | tail -1)"
exit "$exit_status"
