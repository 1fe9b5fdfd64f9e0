# A host's pause counted as the crash of a task

Found by a tester (a model), area `map_data`. Scripts: `host_pause_counts_as_task_crash`.

**Symptom.** With `--max-attempts 1`, a pause during the start of a task's process failed the job.

**Cause.** The `SIGSTOP` aborted that restore, the worker exited, and its other task was charged.

**Fix.** The daemon repeats an aborted restore, up to 20 times; no guest code has run by then. Continuing the
restorer instead was not tried, because the matching `SIGCONT` can discard the restorer's own stop.

**Test.** `test_further_processes_start_although_their_restores_are_stopped`. It fails on 0.4.0 (seen).
