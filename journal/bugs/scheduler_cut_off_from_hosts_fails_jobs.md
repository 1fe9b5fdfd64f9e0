# Scheduler cut off from hosts fails jobs

Found by a tester (a model), area `jobs`.

**Symptom.** A scheduler whose host reaches etcd but no other host keeps its role. It can start controllers only on itself, so every job of the pool makes all four attempts there and fails, or stays queued.

**Cause.** By reading, in `job_service/scheduling/scheduler_driver.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/scheduler_cut_off_from_hosts_fails_jobs.sh`, an expected failure.
