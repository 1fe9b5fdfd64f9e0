# The test of a lost snapshot no longer lost the pages

Found by the test suite.

**Symptom.** `test_job_fails_after_the_loss_of_its_snapshot_and_its_only_clone` timed out in 5 of 12 runs. The clone had restarted, and once
its gate was open the job gave the right output.

**Cause.** The test's premise. The server keeps a stream of up to 4 MiB for hosts that join late. With the statically linked shim, awk's
compressed image has 3.9 MB, and the new host received all of it as repairs. A spare host's cache was a wrong guess: it happened without caches too.

**Fix.** The parent loads 10 MiB of random data, which each task reads, and the test waits until the stream exceeds 6 MiB.
Without those reads, the data was never sent. Faults, timeouts and assertions are unchanged.
