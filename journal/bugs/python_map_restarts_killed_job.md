# Python's `map` continued a job that was killed while its daemon was down

**Found by** a tester (a model), area `administration`, with the script `python_map_restarts_killed_job`.

**How it showed.** `flockfork kill` succeeded, and `map` ran all remaining items in a new fork.

**Cause.** The recovery saw only the lost connection and never read the record of the old fork.

**Fix.** `ff_get_wait_reason` returns `-ECANCELED` for a fork that was killed on request. `map` asks once the daemon is
back, before it forks again. It still misses the kill if etcd is unreachable for that one call.

**Test.** `test_kill_while_the_daemon_is_down_ends_the_job` in `tests/pool/test_python_map_recovery.py`.
