# A complete job was listed as failed after a restart of its daemon

Found by a developer (a model), as the remainder of [failed_wrapper_is_listed_as_succeeded](failed_wrapper_is_listed_as_succeeded.md).

**Symptom.** The daemon restarted while a wrapper script continued. `map` exited 0, and `flockfork wait` 1.

**Cause.** The confirmation of the outputs went to the queue, which had ended with the daemon. The janitor failed every such fork.

**Fix.** The record names the queue's owner [from the last task on](fork_fails_although_its_queue_completes.md). `map` also notes its
confirmation in a link in `runtime_directory/handles`, which needs no daemon. After a restart, the janitor asks the owner's host: the fork
succeeds with that note, fails if the owner has exited without it, and runs otherwise. It still fails if that host has no lease for 5 minutes.

**Cost.** A new call between hosts, `ReadOwnerState`. If the daemon restarts between the last task and the last receipt, `map` forks again, and
its first fork is listed as running until `map` exits.

**Remaining.** A reboot loses the note, and a container without that directory cannot write it. Success is never claimed falsely.

**Test.** `test_fork_of_a_slow_wrapper_becomes_final_after_a_daemon_restart`. All three cases were seen to fail on the old code.
`test_only_a_requested_kill_ends_a_job_across_a_restart` waited for a final state while it blocked the job's output, which this fix makes impossible:
that job can still succeed. It now waits for the phase `finished` there, and for the final state after the job. A tester (a model), area `rdaemon`,
confirmed that, and had the old wait restored for a killed job.
