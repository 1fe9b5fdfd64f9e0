# An elastic restart held an idle host for ever

Found by a tester (a model), area `rdaemon`, by reading, and by one of area `core` as `waiting_last_attempt_blocks_idle_host`.

**Symptom.** An elastic clone's last attempt avoided host1 and waited for the busy host2. No other fork got the idle host1, not even the one that host2's job waited for.
A parent whose snapshot needs the room on a host that keeps refusing a restart waited in the same way.

**Cause.** The queue never suspended the hold of a host that appeared to have room for the restart. It also did not know which hosts the restart avoids.

**Fix.** Every hold of an elastic restart can be suspended. The restart's entry names the hosts that it avoids, and the queue does not hold those.

**Cost.** After 15 s of refusals by an idle host, smaller forks can get that host before the restart.

**Tests.** `ElasticRestartDoesNotBlockAParentOnItsOnlyHostForever` and `test_host_that_a_last_attempt_avoids_is_free_for_other_forks`, seen to fail without the fix.
