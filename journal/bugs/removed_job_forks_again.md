# A removed job forked again

Found by a tester (a model), area `review_final`: `removed_job_forks_again`.

**Symptom.** Python's `map` resumed after a `flockfork remove` while its daemon was down, and after a kill if etcd was unreachable.

**Cause.** Every answer but `ECANCELED` counted as proof that the fork was not killed.

**Fix.** A missing record ends the job, and the job waits while the record cannot be read.

**Test.** `test_kill_while_the_daemon_is_down_ends_the_job[remove-0]` and `test_job_does_not_fork_again_while_a_kill_is_unknown` in
`tests/pool/test_python_map_recovery.py`. Both failed on the old code.
