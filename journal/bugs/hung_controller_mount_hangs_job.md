# Hung controller mount hangs job

Found by a tester (a model), area `storage`.

**Symptom.** If the mount of the output hangs on the host of a detached job's controller, no other host takes over, and the job does not finish.

**Cause.** The lease is the daemon's, and nothing watched the controller's own calls.

**Fix.** The controller calls `statfs` on its directories. After 10 s without an answer, its daemon asks another clone host to do the same as the submitter, and ends the epoch if that succeeds. A cleanup ends without the comparison, so that `kill` returns. See [the design](../detached-job-retries.md).

**Cost.** One `statfs` for each directory every 2 s. A file system that answers `statfs` but hangs in a write is not noticed.

**Test.** `test_fault_of_one_host_only_delays_jobs` with `hung_mount` and `no_storage`, `test_controller_stays_while_the_file_server_hangs`.
