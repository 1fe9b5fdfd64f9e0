# A scheduler that had kept its lease abandoned a live job's fork

Found by one failure of `test_profile_keeps_the_promises[sort-compound]`.

**Symptom.** Two sorted jobs succeeded with the right output, but their forks were listed as `unknown`.

**Cause.** Inferred from the logs and the code. After a stalled disk of etcd's leader, five hosts lost their leases at once. A scheduler waits after such a stall, which it notices by the loss of its own lease.
But the sixth host had restarted a second earlier, kept its new lease, and became the scheduler. A partition between it and the submitting host had just ended, so its probe failed, and it killed both forks as abandoned.

**First fix.** A daemon's start counts as a stall, which delays the recovery of all jobs by up to 3 s after the start of the scheduler's daemon.

**Review**, by a developer (a model). That covers only a new daemon. An older one also keeps its lease if its renewal was recent, or reached the new leader in time,
and the host that keeps its lease is the one that can become the scheduler first.

**Second fix.** The scheduler abandons an attached job's fork only once it has seen that job without a controller for 3 s, unless the job has been told to end.
Detached jobs keep the first fix alone: an early takeover repeats work, and changes no outcome.

**Cost.** The clones of a lost submitter hold their hosts for 3 s longer.

**Remaining.** A submitter without a lease for over 3 s, which the scheduler does not reach either, counts as cut off. If its job then needs no further clone, its fork stays `unknown`.

**Tests.** `SchedulerDriverTest` runs the scheduler against etcd, in the state after such a stall. Both `NewDaemon…` tests fail without either fix, and
`DaemonThatHasKeptItsLeaseWaitsForThatOfASubmitter` fails with only the first.
