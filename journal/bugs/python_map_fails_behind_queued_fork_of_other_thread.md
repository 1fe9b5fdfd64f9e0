# A queued fork failed another thread's `map`

Found by a tester (a model), area `clients`: `python_map_fails_behind_queued_fork_of_other_thread`.

**Symptom.** A `map` without timeouts raised after 5 s.

**Cause.** The first call held the fork lock during its whole wait for hosts.

**Fix.** A waiting call admits forks of the calling thread alone. A fork of all threads still waits, because its clones would contain the
unfinished call.

**Test.** `test_map_is_queued_beside_the_queued_fork_of_another_thread` in `tests/pool/test_elastic_jobs.py`. It failed on 0.4.0.
