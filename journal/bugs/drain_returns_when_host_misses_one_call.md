# `drain` returned when its host missed one call

**Found by** a tester (a model), area `operator`.

**Symptom.** After a partition of 1.8 s, `drain` exited 0 while the host submitted a job, which the daemon's stop then failed.

**Cause.** Only the host knows its task queues and reservations, and no answer counted as none.

**Fix.** A host that is up and does not answer counts as serving one fork. If a host that served one loses its lease, the command waits
the 20 s after which clones give up their queue. A `drain` that starts while the host is down does not wait.

**Test.** `test_drain_waits_for_a_job_that_the_host_submits` has that partition now, and was seen to fail on the old code.

The same tester's `drain_returns_before_job_forks_again` restarted the daemon, whose successor has no queue until the job forks again. The 20 s
now also run after a change of the incarnation. `test_drain_waits_for_a_job_that_has_not_forked_again_yet` was seen to fail on the old code.

**Review.** A 0.4 daemon lacks the call, so its drain never returned (`drain_of_previous_release_hangs`, found by a model, area `review_daemon`).
That error counts as an answer again. Only the reviewer's script shows it, since the tests have no earlier release.
