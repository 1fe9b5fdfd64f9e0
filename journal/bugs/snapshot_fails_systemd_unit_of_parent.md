# The snapshot process made its parent's systemd unit time out

Found by a tester (a model), area `operator`: `snapshot_fails_systemd_unit_of_parent.sh`.

**Symptom.** A unit whose parent exited 0 while a clone ran stayed deactivating, and then failed.

**Cause.** The snapshot process stays in the unit's cgroup, and blocks `SIGTERM`.

**Fix.** The daemon, which already watches such a process, notices the pending signal, copies the image, and kills the
process. If the copy fails, the process keeps serving until it is killed. Moving it to the daemon's cgroup would free it
of its owner's limits.

**Test.** `test_clone_fetches_pages_after_the_cgroup_has_ended[SIGTERM]`. It failed on the old code.
