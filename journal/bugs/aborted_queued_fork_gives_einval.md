# Calls on a queued fork gave EINVAL after a restart of the daemon

Found by the stricter promise checker (a model ran it), in four backlog episodes.

**Symptom.** `ff_join_clones`, `ff_get_clone_ids` and `ff_close_tasks` returned `-EINVAL`, "the fork is not committed".

**Cause.** A restarted daemon recovered a parent's handle only for a committed fork. An elastic fork returns its handle earlier.

**Fix.** 04a6198 recovers the handle of an elastic fork too, so the calls report the abort.

**Test.** `test_join_reports_the_abort_of_a_queued_fork_after_a_restart_of_the_daemon`. It fails on the old code (seen).

The same check also refused `ff_kill_clones`, which a tester (a model) of area `core` showed with `queued_fork_cannot_be_killed_after_daemon_restart`.
