# Hung mount hangs job with one clone

Found by a tester (a model), area `core`.

**Symptom.** The only clone of a job with --clones 1 runs on a host whose mount hangs. The job waits forever beside an idle, healthy host.

**Cause.** By reading, in `src/tasks/task_scheduler.cc`, `src/cluster/coordinator/growth_scheduler.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/hung_mount_hangs_job_with_one_clone.sh`, an expected failure.
