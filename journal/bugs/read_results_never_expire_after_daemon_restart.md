# A fork never expired if its parent exited after a restart of the daemon

**Found by** a tester (a model), area `review_storage`.

**Symptom.** The results that the parent had read never counted as collected.

**Cause.** The new daemon learned of a parent only from its next call.

**Fix.** A starting daemon looks up its host's forks, and watches each parent that still runs. A parent that exits while
no daemon runs still keeps its fork: its status is unknown, and it may not have saved the results. Cost: one listing of
the forks at each start, and a read for each of the host's own.

**Test.** `test_exit_after_a_restart_lets_read_results_expire`. Seen to fail on the old code.
