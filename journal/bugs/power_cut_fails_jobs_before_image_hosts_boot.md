# Power cut fails jobs before image hosts boot

Found by a tester (a model), area `jobs`.

**Symptom.** After a power cut, a detached job fails for good if other hosts boot over 80 s before the two that hold its parent's image. Each controller gives up after 20 s, which counts as one of four attempts.

**Cause.** Each controller's end counted as one of four attempts, whatever its cause.

**Fix.** The daemon looks at the hosts of the image and of the credentials before it starts a controller. While both are down, the job waits without limit. See [the design](../detached-job-retries.md).

**Cost.** A job whose two image hosts never return waits until it is killed, its queue timeout expires, or the hosts are forgotten.

**Test.** `test_jobs_wait_for_late_image_hosts_and_mounts_after_a_power_cut`, `JobRulesTest.FaultOfThePoolUsesNoAttemptButCrashesDo`.
