# Detached job starves behind other users jobs

Found by a tester (a model), area `core`.

**Symptom.** A detached job that needs two cores never gets a controller while another user's later one-core jobs bypass it.

**Cause.** By reading, in `src/job_service/scheduling/job_scheduler.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/detached_job_starves_behind_other_users_jobs.sh`, an expected failure.
