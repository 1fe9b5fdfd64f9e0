# A new job failed while its clone hosts were draining

**Found by** the promise checker: `check_job_survives`, in an episode of `backlog-drains`.

**Symptom.** During a rolling reboot, a `map` job whose only usable clone host was draining exited 1 with "the job needs a usable host besides
the parent's, and the pool has 0". Had that host crashed instead, the job would have waited. guarantees.md lets only a drain of the job's own host refuse it.

**Cause.** The [earlier fix](job_fails_if_it_forks_again_during_drain.md) let a fork wait for draining clone hosts only if it also ignored a drain of
its own host, which a new job does not.

**Fix.** Every elastic fork waits for them, unless its parent is a clone, for which the drain itself can be waiting.

**Cost.** If the hosts stay drained, the job waits until its queue timeout, and its own host's `drain` waits for it. Its wait reason names the draining hosts.

**Test.** `test_new_job_waits_for_its_draining_clone_hosts`, seen to fail on the old code.
