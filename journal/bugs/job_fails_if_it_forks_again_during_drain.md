# A job failed if it forked again while its clone hosts drained

**Found by** a tester (a model), area `operator`.

**Cause.** The new fork counted hosts that were down as usable later, but not those that were draining, and so was refused.

**Fix.** An elastic fork that a drain of its own host does not refuse also waits for draining clone hosts. That includes a resident parent's jobs.

**Test.** `test_job_that_forks_again_waits_for_its_draining_clone_hosts`, seen to fail on the old code.
