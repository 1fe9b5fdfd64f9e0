# Piped jobs deadlock on full pool

Found by a tester (a model), area `core`.

**Symptom.** In `map --output - | map --input -`, the job that forks first never gives up its last clone, although it has no task. With as many such pipelines as free hosts, all wait forever.

**Cause.** By reading, in `src/tasks/task_scheduler_sizing.cc`, `src/cluster/coordinator/growth_scheduler.cc`, `src/map/job/command_job_io.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/piped_jobs_deadlock_on_full_pool.sh`, an expected failure.
