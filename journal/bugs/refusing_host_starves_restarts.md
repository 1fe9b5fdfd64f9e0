# A host with a full disk starved restarts and other users

Found by a tester (a model), area `core`.

**Symptom.** In a full pool with one such host, restarts and other users' forks did not get the hosts that became free.

**Cause.** The host looks idle to the queue, and refuses every clone. It was the only one held for a restart, so new forks took the others.
Its refused grants counted as bypasses, which made every user's oldest fork overdue and so replaced the shares by age.

**Fix.** A restart whose first round has failed holds room on all usable hosts. A refused grant is subtracted from the bypass counts.

**Cost.** While a restart waits, new forks get one clone less on each of its usable hosts.

**Tests.** `RestartWhoseRoundHasFailedHoldsEveryHost` and `RefusedGrantsMakeNoForkOverdue`, seen to fail with the fix disabled.
`RestartPrecedesEveryRequest` expected a restart to hold only one of three free hosts after a failed round, which was this bug. It now makes
the same assertion before the first round.

**Wide forks** were [fixed later](full_disk_host_starves_wide_fork.md). A fork that needed all three healthy hosts timed out
after 60 s. It is granted the full host, then also tries busy ones, and avoids all that have refused. Too few hosts remain, so it holds none.
Counting avoided hosts for the hold started ten such forks within 5 s each, and was undone: a tester of area `rdaemon` showed that a fork which needs the
full host too then held the whole pool (`refused_wide_fork_starves_small_forks`), since each refused grant resets the hold's timer.
