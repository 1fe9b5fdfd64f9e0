# Hung mount hangs job with one clone

Found by a tester (a model), area `core`.

**Symptom.** The only clone of a job with --clones 1 runs on a host whose mount hangs. The job waits forever beside an idle, healthy host.

**Cause.** A slow task is repeated only on another clone, and `--clones 1` allows none.

**Fix.** The clone's daemon samples its threads every 2 s while it holds tasks. If one stays in state D, or in a wait of FUSE, for five samples without a wakeup, it tells the queue.
If that clone is the queue's only worker, the fork may grow by one, and the ordinary rules repeat the overdue tasks there. The first output of another clone proves that the file server works, and dismisses the stalled one.

| Rejected | Reason |
|---|---|
| A further clone for any overdue task | It would exceed `--clones` in every job with long tasks |
| The worker leaves its host | It would do so while the file server hangs for all. Its restarts can then time out, which fails a job that must only be delayed |
| The worker probes its mounts with `statfs` | A probe of an unrelated FUSE mount can block uninterruptibly, and it misses a mount that hangs only in writes |

**Cost.** A thread for each elastic clone, a frame type and two fields between daemons. While the file server or a served file's host is down, a job with one clone holds two hosts.

**Limits.** The only two or more clones of a job that all have a hung mount still wait (`hung_mount_hangs_job_with_two_clones`, an expected failure). So does [the only clone of Python's `map`](hung_mount_hangs_python_map.md).
These fixes were examined by reading, and not built:

| Fix | Reason against it |
|---|---|
| A further clone once all have stalled | Every job would exceed `--clones` while a file server or a served file's host is down |
| Dismiss one stalled clone, and replace it | Its successor can get the same host. A clone in an unkillable wait never exits, and so gets none |

**Test.** `test_only_clone_is_replaced_if_its_mount_hangs`, `GrowthTest.ExceedsItsMaximumByTheSuccessorOfAStalledClone`.

The first was later built in `c64cd608`, and ended that hang in 14 s. It was reverted: it weakens the guarantee that at most `clone_count` clones run, and a job still hung if the further clone's host had the
hung mount too. The second is left to try. The queue would have to name the stalled hosts to the coordinator, which would exclude them from the placement and stop counting their clones.
