# An aborted fork kept the host of its unfinished restore

**Found by** a tester (a model), area `core`. Further script: `paused_host_keeps_cancelled_reservation`.

**Symptom.** The host stayed occupied for the fork's whole `timeout_ms`.

**Cause.** A host starts to watch the records only after its restore, and the cancellation is sent once.

**Fix.** Once per second, a host reads the record of each reservation that is older than that, also during the restore.

**Test.** `test_aborted_fork_frees_the_host_of_its_unfinished_restore`. Seen to fail on the old code.
