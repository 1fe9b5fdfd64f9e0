# Queue timeout is ignored without usable host

Found by a tester (a model), area `jobs`.

**Symptom.** A detached job stays queued beyond --queue-timeout-seconds, without a wait_reason, while all of its --clone-hosts are draining or down. Only a controller reports the timeout, and none can start.

**Cause.** Only a controller reported the expiry.

**Fix.** The scheduler fails the job itself if it has no usable host or is between two retries, and `inspect` names what the job waits for.

**Cost.** Such a job writes no report if it has never had a controller.

**Test.** `test_queue_timeout_expires_without_a_usable_host`.
