# Hung mounts hang a job with two clones

Found by a developer (a model), as a limit of [the fix for one clone](hung_mount_hangs_job_with_one_clone.md).

**Symptom.** A mount hangs on the hosts of all of a job's two or more clones. The job waits forever beside an idle, healthy host.

**Cause.** The queue asked for a further clone only if the stalled clone was its only worker.

**Fix.** It asks once every worker has reported a stall since the last output, and records their clones. The first output of another clone dismisses one of them, which returns the fork to `--clones`.
The other stalled clones stay, and their tasks are repeated as usual. An output of a recorded clone dismisses none, so the end of a file server's outage costs no runs unless the further clone has started.

**Cost.** While a file server or a served file's host is down, each job can hold one host more than `--clones`. This fix was first rejected for that reason. But the excess is one host, a job with one clone already had it,
and the alternative is a hang.

**Open** (`hung_mount_of_further_clone_hangs_job.sh`, an expected failure). The job still waits if the mount also hangs on the further clone's host. These fixes were examined by reading, and not built:

| Fix | Reason against it |
|---|---|
| A further clone whenever all have stalled, without a limit | While a file server is down, one job would take the whole pool |
| Dismiss one stalled clone, and replace it | Its successor can get the same host. A clone in an unkillable wait never exits, and so gets none |

The second would need the queue to name the stalled hosts to the coordinator, which would exclude them from the placement.

**Test.** `test_job_gets_a_further_clone_if_the_mounts_of_all_clones_hang`, which timed out on the old code. With the fix it takes 14 s, of which 10 s are the detection of the stall.
