# A job that reads from several jobs in turn hangs on a full pool

Found by a tester (a model), in a review of [the fix for piped jobs](piped_jobs_deadlock_on_full_pool.md).

**Symptom.** In `for ...; do map --output -; done | map --input -`, the second writer waits forever for the reader's host.

**Cause.** The reader forks after the first writer's bytes, and keeps its idle last clone. `PipelineGuard` acts only before the fork and while that is queued.

**Open.** No fix has been attempted. The reader would have to end its fork while it has no input, and fork again later.

**Test.** `tests/known_bugs/jobs/sequential_writers_deadlock_piped_job.sh`, an expected failure.
