# A user without a name on the host had no Slurm allocation

**Found by** a tester (a model), area `upgrades`.

**Symptom.** The hosts refused the clones of a user who had a running job.

**Cause.** `squeue --user` lists nothing and exits 0 for an ID that it cannot resolve.

**Fix.** For such a user the daemon lists all running jobs and compares the IDs itself. Cost: a larger query, for those
users only.

**Test.** The end of `test_allocation_of_another_user_admits_no_clone`. Seen to fail on the old code.
