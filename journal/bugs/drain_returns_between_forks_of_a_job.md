# `drain` returned while a job of the host was between two forks

Found by one failure of `test_drain_waits_for_a_job_that_the_host_submits` on an overloaded machine.

**Symptom.** `drain` returned before the end of a job that its host submits, after that host had been cut off beyond its lease.

**Cause.** The scheduler ends the job's fork after the lease. The returning daemon then serves no fork until `map` forks again,
and `drain` took that for the job's end. This cause is by reading; the test forces that state.

**Fix.** A draining host that is up counts the unfinished attached jobs that it submits and that have had a fork. A return from an
outage no longer cancels the wait of 20 s.

**Cost.** Each poll of a host without forks reads the records of the unfinished jobs.

**Test.** `test_drain_waits_for_a_job_that_has_lost_its_fork_with_the_lease`, which stops `map` so that it cannot fork again.
