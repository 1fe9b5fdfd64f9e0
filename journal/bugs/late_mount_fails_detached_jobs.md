# Late mount fails detached jobs

Found by a tester (a model), area `operator`.

**Symptom.** If the shared file system is mounted some seconds after the daemons have started, as after a power cut, every accepted job uses its four attempts at once and fails for good. The shipped unit does not wait for remote-fs.target.

**Cause.** By reading, in `job_scheduler.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/late_mount_fails_detached_jobs.sh`, an expected failure.
