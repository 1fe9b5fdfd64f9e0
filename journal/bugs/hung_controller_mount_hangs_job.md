# Hung controller mount hangs job

Found by a tester (a model), area `storage`.

**Symptom.** If the mount of the output hangs on the host of a detached job's controller, no other host takes over, and the job does not finish.

**Cause.** By reading, in `job_service/host/controller_session.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/hung_controller_mount_hangs_job.sh`, an expected failure.
