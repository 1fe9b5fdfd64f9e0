# A fork never expired if its parent exited after a restart of the daemon

**Found by** a tester (a model), area `review_storage`.

**Symptom.** The results that the parent had read never counted as collected.

**Cause.** The new daemon learned of a parent only from its next call.

**Fix.** A starting daemon looks up its host's forks, and watches each parent that still runs. A parent that exits while
no daemon runs still keeps its fork: its status is unknown, and it may not have saved the results. Cost: one listing of
the forks at each start, and a read for each of the host's own.

**Test.** `test_exit_after_a_restart_lets_read_results_expire`. Seen to fail on the old code.

**Exits without a daemon** (`exit_without_daemon_prevents_expiry`). `ff_close_cluster` was lost in the same way. For each handle the daemon
now creates a symbolic link in `runtime_directory/handles`, owned by the user. If no daemon answers a close or an `exit(0)`, the library
sets the link's times to 0, and the next daemon records the success. A directory that users can write was rejected, because they could fill `/run`.
Waiting for the daemon would delay the exit and still miss a long outage. Cost: four system calls for each fork.
`test_release_of_a_handle_without_a_daemon_marks_read_results_as_collected` was seen to fail on the old code.

The script ended with `_exit(0)`, and that case cannot be fixed: no code of Flockfork runs, so it leaves the same trace as a crash
before the results were saved, after which an expiry would lose them. It stays a known issue with that script, as does a container
that lacks the directory.
