# Host without mount fails jobs on busy pool

Found by a tester (a model), area `core`.

**Symptom.** One clone host lacks the shared mount, and the other is busy. The job's clone restarts on the faulty host until it has no attempt left, and the job fails.

**Cause.** By reading, in `src/tasks/task_worker.cc`, `src/tasks/task_service.cc`, `src/cluster/coordinator/restart_scheduler.cc`, `growth_scheduler.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/host_without_mount_fails_jobs_on_busy_pool.sh`, an expected failure.
