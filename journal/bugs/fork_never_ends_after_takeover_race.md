# A host left a fork while its takeover was in flight

**Found by.** A tester (a model), area `cluster`. Scripts: `fork_never_ends_after_takeover_race.sh`.

**Symptom.** The fork stayed `running` without any process.

**Cause.** The participant ended before its view showed the takeover. The coordinator key stayed under
the daemon's lease, so the janitor skipped the fork.

**Fix.** A driver that ends before the fork revokes its last takeover: it fences the write or deletes the
key. It tries for 60 s.

**Test.** `ForkStoreTest.RevokedTakeoverLeavesNoCoordinatorInEitherOrder` covers the revocation, but not
the race in the driver, which only the script hits. That fails on 0.4.0 and passes now.
