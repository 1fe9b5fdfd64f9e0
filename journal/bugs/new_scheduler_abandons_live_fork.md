# A scheduler that had just started abandoned a live job's fork

Found by one failure of `test_profile_keeps_the_promises[sort-compound]`.

**Symptom.** Two sorted jobs succeeded with the right output, but their forks were listed as `unknown`.

**Cause.** Inferred from the logs and the code. After a stalled disk of etcd's leader, five hosts lost their leases at once. A scheduler waits after such a stall, which it notices by the loss of its own lease.
But the sixth host had restarted a second earlier, kept its new lease, and became the scheduler. A partition between it and the submitting host had just ended, so its probe failed, and it killed both forks as abandoned.

**Fix.** A daemon's start counts as a stall. That delays the recovery of jobs by up to 3 s after the start of the scheduler's daemon.

**Test.** None forces this order yet.
