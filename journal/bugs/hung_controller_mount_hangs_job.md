# Hung controller mount hangs job

Found by a tester (a model), area `storage`.

**Symptom.** If the mount of the output hangs on the host of a detached job's controller, no other host takes over, and the job does not finish.

**Cause.** The lease is the daemon's, and nothing watched the controller's own calls.

**Fix.** The controller calls `statfs` on its directories. After 30 s without an answer, its daemon asks another clone host to do the same as the submitter, and ends the epoch if that succeeds. A cleanup ends without the comparison, so that `kill` returns. See [the design](../detached-job-retries.md).

A first version replaced the controller after 10 s, and counted that as an error. A reviewer (a model) showed that on sshfs the probe waits behind the job's own `fsync`, while an idle host's
succeeds. With an `fsync` of 25 s, each controller was replaced in turn, and the job failed. The limit is now 30 s, each replacement quadruples it, and none counts toward the retry timeout.

The fault test then showed a second hang. A daemon holds its jobs' inputs open, and the child of `posix_spawn` blocks when it closes one on a hung FUSE mount. So a new controller on that host never
started, and nothing probed for it. The daemon now gives the start 10 s, on a thread of its own, and then moves the job.

**Cost.** A job whose own `fsync` takes over 30 s on such a file system writes its output again, once for each factor of four. One `statfs` for each directory every 2 s.

**Test.** `test_fault_of_one_host_only_delays_jobs` with `hung_mount` and `no_storage`, `test_controller_stays_while_the_file_server_hangs`, `test_controller_stays_through_a_short_stall_of_its_mount`, `JobRulesTest.JobWhoseOwnWritesStallEachHostGetsTheTimeForThem`.
