# A fork whose image exceeded every host stayed queued

**Found by.** A tester (a model), area `history`. Scripts: `oversized_image_stays_queued.sh`.

**Symptom.** It repeated its start without limit on an idle pool.

**Cause.** Placement and the queue entry used the parent's resident size, which omits an unread mapped
index.

**Fix.** The captured size replaces the estimate, and the fork fails with `-EAGAIN` if that leaves too
few hosts.

**Test.** The second half of `test_unread_image_fails_only_if_it_also_exceeds_the_hosts_that_are_down`.
As a test of its own, that half failed with 0.4.0's programs.

A lead of a reviewer (a model) showed the same while all hosts were down. An elastic fork now fails then too.
`test_job_does_not_wait_for_down_hosts_that_are_too_small` was seen to fail without that.
