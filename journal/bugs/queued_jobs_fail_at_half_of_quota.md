# Queued jobs fail at half of quota

Found by a tester (a model), area `operator`.

**Symptom.** `map --detach` accepts jobs until their records fill half of etcd's quota, which is also the limit for forks. The accepted jobs then fail for good with ENOSPC, one after another.

**Cause.** By reading, in `job_service/job_submission.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/queued_jobs_fail_at_half_of_quota.sh`, an expected failure.
