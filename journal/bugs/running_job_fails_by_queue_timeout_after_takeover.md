# Running job fails by queue timeout after takeover

Found by a tester (a model), area `history`.

**Symptom.** A detached job with --queue-timeout-seconds 5 has run for a while when its controller's daemon restarts. A waiting job takes the freed hosts, the timeout applies again to the successor's fork, and the job fails for good 5 s later.

**Cause.** By reading, in `map/detached/pool_controller.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/running_job_fails_by_queue_timeout_after_takeover.sh`, an expected failure.
