# Logs were incomplete without an error

Found by a tester (a model), area `operations`. Scripts: `log_tail_is_lost_at_daemon_restart`,
`log_is_empty_after_power_loss`.

**Symptom.** A restart of the daemon dropped the tail of a long log, and a power loss emptied a finished one.

**Cause.** The tail stayed in memory until the clone ended, and nothing called `fsync`.

**Fix.** The tail is written once per second, a shutdown finishes all logs, and a finished log is fsynced
before the exit is recorded. Cost: three `fsync` calls for each attempt that has output.

**Test.** `test_tail_of_a_log_survives_the_end_of_its_daemon`. It fails without the fix (seen).
`FinishedLogIsFsynced` covers the second script. It fails with the fix disabled (seen).
