# Open: a resident parent's job keeps its clones until its report is read

Found by a tester (a model), area `review_repairs`, as a regression since 0.4.0.

**Symptom.** With `--report FIFO`, a queued job that precedes the FIFO's reader never starts.

**Cause.** Such a job keeps its clones until its commit, so that its listing is true. `failed_wrapper_is_listed_as_succeeded.md` has the two
variants that were built before: one could leave the fork running forever, and the other could list a failed job as succeeded.

**Fix.** None yet. The outcome could be deferred as for other jobs, if the fork's record named the queue's host.

**Test.** The script of this name, an expected failure.
