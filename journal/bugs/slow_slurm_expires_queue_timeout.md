# A slow slurmctld expired the queue timeout on an idle pool

**Found by.** A tester (a model), area `review_cluster`, in an earlier fix of this release. Scripts:
`slow_slurm_expires_queue_timeout.sh`.

**Symptom.** With queries of 3 s, `queue_timeout=1` failed.

**Cause.** The wait for reservations counted as queue time, and includes the hosts' Slurm queries.

**Fix.** It does not count if the parent's host has `slurm.require_allocation`. On such a pool,
`clone_runs_after_queue_timeout` therefore remains. If only the clones' hosts have the setting, this bug
remains.

**Test.** Only the script.
