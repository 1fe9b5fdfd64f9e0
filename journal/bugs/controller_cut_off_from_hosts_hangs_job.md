# Controller cut off from hosts hangs job

Found by a tester (a model), area `jobs`.

**Symptom.** A controller's host that reaches etcd but no other host keeps its lease, so no successor starts. The clones fail with "cannot reach the task queue" and restart without limit, and the job never ends.

**Cause.** By reading, in `job_service/host/controller_session.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/controller_cut_off_from_hosts_hangs_job.sh`, an expected failure.
