# Detached job waits forever under slurm

Found by a tester (a model), area `operator`.

**Symptom.** With slurm.require_allocation on the compute nodes, as docs/slurm.md says, `map --detach` on a login host is accepted. Every node refuses its controller, and the job stays queued for ever, without a reason and beyond its queue timeout.

**Cause.** The scheduler took the refusal for a passing error.

**Fix.** It remembers each daemon that has refused, until that restarts. A job whose live clone hosts have all refused fails with their message.

**Cost.** The job is accepted first, since a host's record does not show the setting. It also fails if its only hosts without the setting are down.

**Test.** `test_job_fails_if_its_hosts_require_an_allocation`, `JobSchedulerTest.RefusalFailsAJobOnlyIfNoOtherHostCanRunIt`.
