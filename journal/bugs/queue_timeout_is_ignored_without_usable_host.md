# Queue timeout is ignored without usable host

Found by a tester (a model), area `jobs`.

**Symptom.** A detached job stays queued beyond --queue-timeout-seconds, without a wait_reason, while all of its --clone-hosts are draining or down. Only a controller reports the timeout, and none can start.

**Cause.** By reading, in `job_service/scheduling/job_scheduler.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/queue_timeout_is_ignored_without_usable_host.sh`, an expected failure.
