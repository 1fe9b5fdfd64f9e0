# A daemon's restart before the first fork failed a job

Found by a tester (a model), area `everyday`. Scripts: `daemon_restart_at_fork_point_fails_job`,
`daemon_restart_fails_job_of_loading_parent`.

**Symptom.** The job failed at once if its daemon was down at the fork point, or restarted while a resident parent was loading.

**Cause.** Only the recovery of an existing queue repeated its calls.

**Fix.** The first fork, and the wait for a resident parent, are repeated for 15 s. A longer wait would hide that a host has no daemon at all.

**Test.** The two `test_job_waits_for_*` of `tests/pool/test_map_outages.py`, seen to fail on the old code.
