# Controller cut off from hosts hangs job

Found by a tester (a model), area `jobs`.

**Symptom.** A controller's host that reaches etcd but no other host keeps its lease, so no successor starts. The clones fail with "cannot reach the task queue" and restart without limit, and the job never ends.

**Cause.** Only the expiry of a lease replaced a controller.

**Fix.** `ControllerWatchdog` ends the epoch after 8 s in which no other host answers, or the launching host does not. See [the design](../detached-job-retries.md).

**Cost.** One thread and two calls every 2 s for each controller.

**Test.** `test_fault_of_one_host_only_delays_jobs` with `no_peers`.
