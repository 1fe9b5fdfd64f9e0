#!/bin/bash
# Defect: a served SQLite database has commits in its -wal file, which is deleted after the fork. The clone reads the
#   database without those commits, and commits its result.
# Expected: the rows of the fork instant, or a failed attempt.
# Symptom: expected \[\(1,\)\], actual \[\]
. "$(dirname "$0")/../setup.sh" --hosts 2 --host-directory local
. "$helper_directory/changes.sh"
cat >create.py <<'PYTHON'
import os, sqlite3
connection = sqlite3.connect("rows.db")
connection.executescript(
    "pragma journal_mode=wal; create table t(x); pragma wal_checkpoint; insert into t values(1)")
os._exit(0)
PYTHON
actual=$(evaluate_after_change "/usr/bin/python3 $work_directory/create.py; chown -R 1000:1000 ." "rm rows.db-wal rows.db-shm" \
  "__import__('sqlite3').connect('rows.db').execute('select x from t').fetchall()") || exit 2
[[ $actual != *"has changed on the parent's host"* ]] || exit 0
check_equal "rows" "[(1,)]" "$actual"
exit "$exit_status"
