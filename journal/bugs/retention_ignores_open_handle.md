# A fork expired while its parent held the handle

Found by a tester (a model), area `cluster` and area `operations`. Scripts: `retention_ignores_open_handle`,
`fork_expires_while_parent_holds_handle`.

**Symptom.** After a restart or pause of the parent's daemon, a second read gave `ENOENT`.

**Cause.** Retention took the lease of the original daemon for the parent's life.

**Fix.** The parent's own daemon records `is_handle_released`. Without it, retention asks the parent's host
whether the process runs. Keeping every fork whose parent is recorded as running would leak, and would miss a
parent that the coordinator has failed. Cost: such forks stay while that host is down, until `flockfork
forget`.

**Test.** `test_retention_spares_the_results_of_a_crashed_parent_and_of_an_open_handle`. It fails on 0.4.0
(seen).
