# Detached job waits forever under slurm

Found by a tester (a model), area `operator`.

**Symptom.** With slurm.require_allocation on the compute nodes, as docs/slurm.md says, `map --detach` on a login host is accepted. Every node refuses its controller, and the job stays queued for ever, without a reason and beyond its queue timeout.

**Cause.** By reading, in `job_submission.cc`, `job_service/host/job_host.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/detached_job_waits_forever_under_slurm.sh`, an expected failure.
