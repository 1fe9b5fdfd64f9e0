#!/bin/bash
# Defect: a clone forks, and then it and its own clone each run a SELECT on a served SQLite database. Nobody writes,
#   but the first open copies the file to the upper layer, and the nested attempt fails.
# Expected: the rows, as in a fork that is not nested.
# Symptom: actual .*rows.db, or a directory above it, has changed
. "$(dirname "$0")/../setup.sh" --hosts 3 --host-directory local
cat >parent.py <<'PYTHON'
import contextlib, flockfork, os, sqlite3, time

def read_rows():
    with contextlib.closing(sqlite3.connect("job/rows.db")) as connection:
        return connection.execute("select x from t").fetchall()

def run_in_clone(function):
    with flockfork.fork(1, timeout=60, max_attempts=1) as cluster:
        if not cluster.is_clone and os.environ.get("CONTROL") != "1":
            read_rows()
        cluster.wait_barrier()
        if cluster.is_clone:
            cluster.commit_result(str(function()).encode())
        else:
            return cluster.read_result(1).decode() if cluster.join_clones() else cluster.get_member(1).failure_reason

os.mkdir("job")
connection = sqlite3.connect("job/rows.db")
connection.executescript("create table t(x); insert into t values(1)")
connection.close()
time.sleep(0.1)
print(run_in_clone(read_rows))
print(run_in_clone(lambda: run_in_clone(read_rows)))
PYTHON
actual=$(timeout 120 flockfork local exec host0 -- env --chdir="$work_directory/local" \
  flockfork run -- /usr/bin/python3 "$work_directory/parent.py") || exit 2
[ "$(head -1 <<<"$actual")" = "[(1,)]" ] || fail_setup "the plain fork has given $actual"
check_equal "rows of the nested clone" "[(1,)]" "$(tail -1 <<<"$actual")"
exit "$exit_status"
