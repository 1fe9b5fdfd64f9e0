# Python's map failed if its daemon restarted during the submission

Found by a tester (a model), area `clients`: `python_map_does_not_fork_again_after_early_daemon_restart`.

**Symptom.** `map` of 32,000 items raised `ECONNRESET`, although it had forked.

**Cause.** The first submissions ran outside the recovery loop.

**Fix.** `MapJob.run_with_recovery` covers everything after the first fork. Items' failures are now values, so they cannot be mistaken for a
lost daemon.

**Test.** `test_restart_during_the_submission` in `tests/pool/test_python_map_recovery.py`. It failed on 0.4.0.
