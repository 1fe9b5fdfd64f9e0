# Scheduler cut off from hosts fails jobs

Found by a tester (a model), area `jobs`.

**Symptom.** A scheduler whose host reaches etcd but no other host keeps its role. It can start controllers only on itself, so every job of the pool makes all four attempts there and fails, or stays queued.

**Cause.** The role depended only on the lease, and the scheduler's own host was the only one that accepted its calls.

**Fix.** A scheduler that reaches no other host for 8 s resigns, and is no candidate for 15 s. The janitor, which resigns likewise, wakes another. Errors on such a host use no attempt. See [the design](../detached-job-retries.md).

**Cost.** One more call each second while the pool has jobs.

**Test.** `test_fault_of_one_host_only_delays_jobs` with `scheduler-no_peers`.
