# `drain` returned while the host had the task queue of a job

**Found by** a tester (a model), area `upgrades`.

**Symptom.** The documented stop of the daemon then hit a running `map --parent`.

**Cause.** The records name a fork's coordinator, memory servers and clones, but not the host of its queue.

**Fix.** A draining host reports its incomplete queues, which count as served forks.
Those whose forks are all final do not count: a reviewer (a model) showed with `drain_hangs_for_killed_job` that they
blocked `drain` (`test_drain_does_not_wait_for_the_open_queue_of_a_killed_fork`).

**Test.** `test_drain_waits_for_a_job_that_the_host_submits`. Seen to fail on the old code.
