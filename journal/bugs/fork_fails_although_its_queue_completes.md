# A successful job was listed as failed if its clones failed after the last task

Found by a developer (a model), as the cost of [wait_changes_its_answer_after_quorum_loss](wait_changes_its_answer_after_quorum_loss.md),
and by a tester (a model), area `review_daemon`, as `partition_after_last_task_fails_successful_job`.

**Symptom.** The owner of a standalone queue received every output, and `flockfork wait` exited 1. The last clone had failed before the
last receipt, or while the submitting host was cut off.

**Cause.** A fork became final with its last clone, and only the queue's host knew that the clones no longer mattered.

**Fix.** When the last task finishes, the queue writes `TASKS_FINISHED` and its owner into the fork's record. Such a fork frees its hosts
as before, but with a failed clone it stays `running` until the queue completes or ends. The end of a clone whose last call completed a task
is recorded after that write, or after 5 s. `kill` decides the fork at once, and
[the janitor](daemon_restart_during_wrapper_is_listed_as_failed.md) does if the queue's daemon is lost. A janitor of 0.4.0 lists such a fork as
failed, so a newer one reads each failed fork once and withdraws a pending outcome.

**Cost.** One more write and one more read of etcd for each job, and a new value and field in the record. An owner that runs
`flockfork wait` before it receives now waits also after its clones have failed; `ff_join_clones` returns as before.

**Remainder.** Tasks do not need etcd, so that write can be lost: [completion_without_etcd_is_lost_with_daemon](completion_without_etcd_is_lost_with_daemon.md).

**Tests.** `test_owner_decides_a_fork_whose_clone_fails_after_the_last_task` was seen to fail on the old code. So was
`test_job_succeeds_although_its_host_is_cut_off_after_the_last_task`, but there only because it waits for the new value.
`FinishedTasksLeaveOnlyAForkWithAFailedCloneUndecided` and `UndecidedForkThatAnEarlierReleaseListsAsFailedFails` need that value too.
`test_final_state_stays_when_the_queue_completes_later` now makes its fork final by a kill.

**The wait for that write ended early** (`clone_failure_races_with_last_task`, found by a tester (a model), area `rcluster`). If the clone exited 1 right
after the last task, 15 of 20 jobs were still listed as failed. Its host waits for the queue to close the stream, but OpenSSL answered the
worker's `shutdown` with an alert at once. With `SSL_OP_IGNORE_UNEXPECTED_EOF` it sends none; frames carry their sizes, so no truncation is hidden.
`test_clone_that_fails_right_after_the_last_task_does_not_fail_the_job` was seen to fail on the old code.
