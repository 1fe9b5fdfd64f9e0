# A drain of a parent's host failed its jobs

**Found by** a tester (a model), area `followup_core`.

**Symptom.** On a draining host, a job could not fork again after a daemon restart, and a resident parent's new jobs
failed.

**Cause.** A draining host refused every fork outside a clone.

**Fix.** A repeated fork of a job, and each fork of a resident parent, has the internal flag `kIgnoreDrain`. A new
parent is still refused. Admitting every elastic fork would have been simpler, but lets new jobs start on a host that is
about to be shut down. Cost: a busy resident parent keeps `drain` waiting, and an idle one can serve a fork after
`drain` has returned, so the operator stops `serve` first.

**Test.** `test_draining_host_refuses_only_new_jobs_of_new_parents`. Seen to fail on the old code.
