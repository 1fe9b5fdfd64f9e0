# A parent that had called `execve` blocked `drain` and expiry

Found by a tester (a model), area `operator`.

**Symptom.** A parent joined its clones and called `execve` without `ff_close_cluster`. `drain` waited for it to read its results, and the collected
fork did not expire while the new program ran. No data was lost.

**Cause.** `ParentMember` knew only a close and the exit of the pidfd. The process ID and the start time survive `execve`.

**Fix.** The daemon compares the parent's auxiliary vector every 200 ms, and treats a change as a close. Only `execve` and a privileged `prctl` change that vector, and an exiting process has none.
Its hash is in the target of the handle's release marker, so the next daemon notices an `execve` during an outage. The end of the parent's connection would not do, since a restart of the daemon ends that too.

**Cost.** One read of procfs for each open handle every 200 ms. The new program's exit status is the parent's outcome only if it ends within that time.

**Remaining.** Without address randomization, an `execve` of the same program with arguments of the same length is missed, and the handle stays open until the exit.

**Test.** `test_execve_closes_the_parents_handle`, seen to fail on the old code.
