# A suspended job waited for ever after the loss of its snapshot

Found by `test_backlog_keeps_the_promises_under_random_faults`, once, in CI.

**Symptom.** A job printed "waiting for hosts to replace the lost ones" for 100 s on an idle pool. A fault had killed its snapshot, and 5 s later
another user's fork had preempted both of its clones.

**Cause.** Suspended clones resumed through `GrowthScheduler`, which repeats a failed round without a limit. That is right for additional clones,
which a fork can do without. Only `RestartScheduler` gives up. Preemption spared forks with a `source_loss_reason`, but a dead snapshot sets none.

**Fix.**

- The parent's host clears `is_preemptible` when the snapshot has exited and no standby is complete. The fork keeps its running clones, which may need no further page,
  and its suspended clones count as lost.
- A suspended clone that its granted host cannot restore is restarted like a lost one. If that fails for `restart_timeout_seconds`, all suspended clones fail.

**A wrong guess.** The second part alone seemed enough. But a restart waits while any usable host is full, and the queue holds no hosts for a suspended clone, so on a busy pool the job still waited.

**Tests.** `test_suspended_job_ends_after_the_loss_of_its_snapshot`, `test_job_without_its_snapshot_is_not_preempted`, and `GrowthTest.Suspended*`.

**The report** of the failure showed only the logs of an unrelated pool. A failed episode now prints its jobs, faults, unfinished forks and their log lines, and other tests print only what was logged during them.

The pool test first demanded that the restart fail, and failed in 8 of 10 runs by itself. My guess was a cached image, but it failed as often with `cache.enabled = false`. The counters showed that the server had
repaired the new clone from its log of sent frames. So the job has three correct ends: its output, a failed restart, or a clone that starts and then waits `source_timeout_seconds` for a page. Accepting all three would
have missed the hang in most runs. So the test now sends a 16 MiB image first, which trims that log, and keeps its assertion. It passed 8 of 8 runs.
