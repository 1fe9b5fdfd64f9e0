# A resident parent's job keeps its clones until its report is read

Found by a tester (a model), area `review_repairs`, as a regression since 0.4.0.

**Symptom.** With `--report FIFO`, a queued job that precedes the FIFO's reader never starts.

**Cause.** Such a job kept its clones until its commit, because the janitor watched the parent's host instead of the queue's. `failed_wrapper_is_listed_as_succeeded.md` has the earlier variants.

**Fix.** The fork's record names the queue's owner by now, so a job with a report stream defers its outcome like a job with a wrapper, and releases its clones after 5 s.

**Test.** `test_resident_job_releases_its_clones_while_its_report_is_unread`, which also restarts the queue's daemon.
