# A refused job lost its rank

Found by `test_only_the_first_queued_jobs_have_controllers_and_all_start_by_priority`, in one of two runs of the whole suite. No release has the bug.

**Symptom.** When a host became free, a job of the priority `normal` started 0.1 s before the same user's `high` job.

**Cause.** The records show a clone's end before its host has released the cores, so the host refused the `high` job. The queue excludes a refusing host from that request until its retry, and granted the host to the next job meanwhile.
Before the order moved into the queue, the lower job had no fork at that time.

**Fix.** Until the retry, the queue holds hosts for a refused job of `map`, as it does for a bypassed fork. Like that hold, it ends after eight refusals.

**Test.** `JobKeepsItsRankThroughTemporaryRefusalsOnly`, which failed without the fix. The pool test is unchanged.
