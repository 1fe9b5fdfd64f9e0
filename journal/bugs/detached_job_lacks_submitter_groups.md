# Detached job lacks submitter groups

Found by a tester (a model), area `jobs`.

**Symptom.** The workers of a detached job have the groups that `serve --detach` had, and must open the input themselves. A user who has joined a project's group since then gets a job ID, and the job fails with "Permission denied". The same job succeeds without --detach.

**Cause.** By reading, in `map/detached/pool_controller.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/detached_job_lacks_submitter_groups.sh`, an expected failure.
