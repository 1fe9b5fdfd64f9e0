# A job that reads from several jobs in turn hangs on a full pool

Found by a tester (a model), in a review of [the fix for piped jobs](piped_jobs_deadlock_on_full_pool.md).

**Symptom.** In `for ...; do map --output -; done | map --input -`, the second writer waits forever for the reader's host.

**Cause.** The reader forks after the first writer's bytes, and keeps its idle last clone. `PipelineGuard` acts only before the fork and while that is queued.

**Fix.** Every 3 s, a reader without an unfinished task and with an empty pipe looks for another job of its user that writes to a stream and whose fork is queued. It then closes its queue, which ends its fork.
Its next task, or the end of its input, forks again. While that fork waits, the pipe is spooled as before.

**Cost.** A fork for each such writer. The released fork is listed as failed. An unrelated job that writes to a stream has the same effect, and gets a host that was idle.

**Test.** `test_piped_job_gives_its_host_to_a_later_writer`.
