# A job that reads from several jobs in turn hangs on a full pool

Found by a tester (a model), in a review of [the fix for piped jobs](piped_jobs_deadlock_on_full_pool.md).

**Symptom.** In `for ...; do map --output -; done | map --input -`, the second writer waits forever for the reader's host.

**Cause.** The reader forks after the first writer's bytes, and keeps its idle last clone. `PipelineGuard` acts only before the fork and while that is queued.

**Fix.** Every 3 s, a reader without an unfinished task looks in `/proc` for a `map` that writes to its empty pipe, also through the standard output or the FIFOs of other processes, and whose fork is queued. Such a `map` has a thread with a known name.
The reader then closes its queue, which ends its fork. Its next task, or the end of its input, forks again, without a queue timeout. While that fork waits, the pipe is spooled as before.

The first version released its host for any queued job of its user that writes to a stream. A reviewer (a model) showed two regressions. `cat <(producer | map) <(map)` hung, because the second job kept that host.
And an unrelated job made a running one fail, by its queue timeout or because its resident parent had ended.

**Cost.** A fork for each such writer. The released fork is listed as failed.

**Limits.** A reader still fails if it has released its fork and its attached resident parent ends (`released_job_needs_its_parent`). Its image ends with that parent, and keeping the fork is the hang. A writer on another host, as behind `ssh`, is not found.

**Test.** `test_piped_job_gives_its_host_to_a_later_writer`, `test_piped_job_keeps_its_host_beside_an_unrelated_job`.

A reviewer (a model) showed that two jobs whose output a filter splits into the FIFOs of a paired job still hung (`filter_with_fifo_deadlocks_piped_job`). The search now follows such filters. Only that script checks it.
