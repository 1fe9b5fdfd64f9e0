# A mount that hung only in writes hung a detached job

Found by the author (a model) of [the probe of the controller's mounts](hung_controller_mount_hangs_job.md), by reading. GlusterFS with `delay-gen` on one host shows it.

**Symptom.** The job never ends, although the other hosts can write.

**Cause.** The controller's only probe was `statfs`.

**Fix.** It also samples its own threads, as a daemon does for [a clone](hung_mount_hangs_job_with_one_clone.md), and reports one that is blocked in one call for 10 s. The rest is as for `statfs`.

A reviewer (a model) showed that deletions of 16 s each then made `kill` fail, because a cleanup ends at its first stall. So a cleanup has only `statfs`, as before. That has no test in the suite, since it takes over a minute.

**Cost.** The other host is still asked only for `statfs`, since a probe that writes would create files in the user's directories. If writes hang on all hosts, the controller therefore moves after 30 s, 2 minutes,
8 minutes and so on. None of these counts as an error.

**Test.** `test_controller_leaves_a_mount_that_hangs_only_in_writes`.
