# Broken controller mount fails job

Found by a tester (a model), area `storage`.

**Symptom.** If the file system's client dies on the host of a detached job's controller, the job fails for good after one attempt, although the other hosts have the mount.

**Cause.** By reading, in `job_output/part_scheduler.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/broken_controller_mount_fails_job.sh`, an expected failure.
