# Queued jobs failed between an installation and the daemons' restart

Found by a tester (a model) of the operator's tools.

**Symptom.** Each detached job whose turn came after the installation of a package failed for good, with "this command uses admin protocol version 4".

**Cause.** The running daemon executes `flockfork run-job` from the new package. That controller took the daemon's refusal for a permanent error of the job.

**Fix.** It waits instead. The daemon's restart ends it, and a successor runs the job. Asking for a retry would not do: `3e673cad` gives up after four quick attempts.

**Test.** `JobRecorderDeathTest`, which was not run on the old code. The tester's script ran a real upgrade from `3e673cad`, with three failed jobs before the fix and none after it.
