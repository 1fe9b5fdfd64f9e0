# A job with a failed wrapper was listed as succeeded

Found by a developer (a model), as the remainder of an earlier fix.

**Symptom.** `map` exited 1, and `flockfork wait` 0. New merged files stayed.

**Cause.** The outputs were confirmed before the wrapper continued.

**Fix.** The confirmation follows the last rename, and a failed job deletes the merged files that it has created. The
clones and the snapshot stay until then, so the wait ends after 5 s: a script's next step can need their hosts or the
index's memory. A parent in a container, or one that removes shared memory, waits for the snapshot's end, so its outputs
are confirmed first. The rest needs a fork that runs without clones or a snapshot, which the coordinator treats as
failed.

**Test.** `test_outcome_of_wrapper_decides_fork_and_merged_files`. Seen to fail on the old code. The remainder is
`late_wrapper_failure_is_listed_as_succeeded`.

## After 5 s

That script is fixed. The coordinator need not run such a fork: it finishes as before, and frees the hosts and the snapshot, but its
`task_outcome` is `AWAITING_OWNER`, which is listed as running. The queue replaces it at the confirmation, or with
`OWNER_FAILED` if `map` ends without one. So does `flockfork kill`, which thereby also ends the wrapper. Correcting a
succeeded fork afterwards was rejected, since final states never change.

Cost: two new values in etcd's records, and one more write for such a job. Test: `test_fork_runs_until_a_slow_wrapper_ends`, seen to
fail on the old code.

If the submitting host's daemon restarts meanwhile, or has no lease for 5 minutes, the janitor fails the fork, so that it
becomes final. The job can still succeed: `daemon_restart_during_wrapper_is_listed_as_failed`. That also happened before,
within the first 5 s. A rename on the submitting host and a write in etcd cannot be one step, and a job must complete without
etcd, so some fault always separates them. Success is now never claimed falsely.

A tester (a model) found that `drain` did not wait for such a job: `drain_returns_before_outcome_of_wrapper`. It now does, which
`test_fork_of_a_slow_wrapper_becomes_final_after_a_daemon_restart` checks.

The same tester's `resident_job_stays_running_after_daemon_restart`: the janitor watches the parent's host, which is not the queue's for a
resident parent. Such a job has no wrapper to wait for, so it keeps its clones until its files are committed,
[unless its report is a stream](resident_job_with_report_fifo_blocks_next_job.md).

The restart was [fixed later](daemon_restart_during_wrapper_is_listed_as_failed.md).
The script `failed_resident_job_is_listed_as_succeeded` showed the first symptom for a resident parent's job, and was removed once it passed.
