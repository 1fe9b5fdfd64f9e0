# Running job fails by queue timeout after takeover

Found by a tester (a model), area `history`.

**Symptom.** A detached job with --queue-timeout-seconds 5 has run for a while when its controller's daemon restarts. A waiting job takes the freed hosts, the timeout applies again to the successor's fork, and the job fails for good 5 s later.

**Cause.** A successor passed the whole timeout to its own fork.

**Fix.** The successor of a job that has run has no queue timeout.

**Cost.** It can wait for hosts without limit.

**Test.** `test_queue_timeout_does_not_apply_to_a_successor`.
