# `flockfork wait` exited 1 and later 0 for one fork

**Found by** a tester (a model), area `review_late`, once, in a history with a 13 s loss of etcd's quorum.

**Symptom.** A standalone queue completed during the outage. `wait` named a clone that had failed with `its task queue has
ended`. Two seconds later the fork was listed as succeeded.

**Cause.** Two mistakes. The queue released its workers although the write of its outcome had failed, so the clones' ends
reached etcd first. And the outcome could be written to a final fork. The check against that, from
`failed_fork_becomes_succeeded`, was a separate read, and `late_clone_hides_task_outcome` removed it for a queue with one
fork. After that no fault was needed: a last clone that failed before the owner received its output had the same effect.

**Fix.** `ForkStore` enforces the invariant. Besides the clones' states, which never leave a final value, only their number and
`task_outcome` determine a fork's state. A write that changes either is conditional on the key of a running clone. So that the
first answer is also the right one, each step by which a complete queue ends a fork waits until the outcome is stored: the
release of workers, the answer to a late worker, the demand that cancels restarts and queued forks, and kills on that host. The
demand was a further cause of `late_clone_hides_task_outcome`, by reading.

**Rejected.** Keeping a fork `running` until its queue decides: an owner that waits for the fork before it receives would hang.

**Cost.** Without a quorum, the clones of a complete queue stay until etcd returns. A fork whose last clone fails before the last
output is received stays failed, although its owner gets every output. That was [fixed later](fork_fails_although_its_queue_completes.md).

**Tests.** `test_final_state_stays_when_the_queue_completes_later` and
`test_queue_that_completes_without_a_quorum_keeps_its_clones_and_succeeds`, both seen to fail on the old code.
`TaskOutcomeDoesNotChangeAStateThatBecomesFinalDuringTheUpdate` covers the race, and was not run on the old code.

A tester (a model) of area `records` showed the same with `wait_succeeds_before_cancellation_is_recorded` and
`killed_fork_becomes_succeeded`.
So did `wait_fails_for_completed_job_after_quorum_loss` and `etcd_outage_loses_outcome_of_second_fork`.

**Review.** `partition_after_last_task_fails_successful_job` (a model, area `review_daemon`) reaches the known issue with one fault: a submitting host that is
cut off for over 20 s after the last task loses its clones, and its successful job stays failed. The old code reported failed and later succeeded. The fix
stays, because a caller can have acted on the first answer. Keeping such a fork undecided until its queue's host returns gives both, and was built later.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
