# A fork whose image exceeded every host stayed queued

**Found by.** A tester (a model), area `history`. Scripts: `oversized_image_stays_queued.sh`.

**Symptom.** It repeated its start without limit on an idle pool.

**Cause.** Placement and the queue entry used the parent's resident size, which omits an unread mapped
index.

**Fix.** The captured size replaces the estimate, and the fork fails with `-EAGAIN` if that leaves too
few hosts.

**Test.** `test_image_that_exceeds_every_host_fails_although_the_parent_has_not_read_it`. It failed with
0.4.0's programs.
