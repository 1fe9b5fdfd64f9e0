# A job failed if it forked again while its clone hosts drained

**Found by** a tester (a model), area `operator`.

**Cause.** The new fork counted hosts that were down as usable later, but not those that were draining, and so was refused.

**Fix.** An elastic fork that a drain of its own host does not refuse also waits for draining clone hosts. That includes a resident parent's jobs.

**Test.** `test_job_that_forks_again_waits_for_its_draining_clone_hosts`, seen to fail on the old code.

**Review.** That also made a clone's own fork wait for the drain that waits for the clone (`drain_deadlocks_with_nested_elastic_fork`, found by a
model, area `review_daemon`). Nested forks are refused again: `test_job_of_a_clone_does_not_wait_for_draining_hosts`.
