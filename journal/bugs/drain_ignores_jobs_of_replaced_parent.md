# `drain` ignored the jobs of a replaced parent

Found by a tester (a model), area `operator`.

**Symptom.** The operator followed the advice of `drain`, and replaced a detached parent from another host. The repeated `drain` named nothing. After the shutdown, queued jobs with the old image failed at a served file.

**Cause.** `drain` [counted](drain_ignores_files_of_queued_job.md) no job of a parent, and named only images that still had a name.

**Fix.** It waits for every unfinished job whose image has no name and gets files from the host. That covers a job's own program, and replaced and removed parents.

**Cost.** After a replacement, `drain` can wait for the old parent's whole queue.

**Test.** `test_drain_waits_for_a_queued_job_of_a_removed_parent`, seen to fail on the old code.
