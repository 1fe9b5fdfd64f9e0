# The threads of `--sort` grew with the square of the clone count

Found by a tester (a model), area `map_data`: 200 clones on one machine exhausted its process IDs.

**Cause.** Each request for a part of a range, and each reply, had a thread in the worker, and so one in the daemon,
because a send blocks while its destination hangs.

**Fix.** `SendScheduler` runs them on 8 threads, one message of each transfer in turn. Whole transfers in arrival order
would let a slow link's last requester time out. A thread is added only while no send returns for 250 ms.

The peak thread counts for 1.5 million reads in 37 ranges, one run each on a loaded machine:

| Clones | One worker, before | After | All workers and daemons, before | After |
|---|---|---|---|---|
| 8 | 37 | 23 | 690 | 798 |
| 16 | 83 | 17 | 1,970 | 1,038 |
| 32 | Not run, for lack of threads | 24 | Not run | 1,880 |

**Test.** `SendSchedulerTest`. The old code has no such class, so only the table shows the difference.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
