# A complete queue left a clone running that had never claimed

**Found by** a tester (a model), area `records`.

**Symptom.** The owner's join never returned.

**Cause.** A clone's worker ends it, and starts with its first claim. The kill of all others came only after the queue was closed.

**Fix.** An open queue kills them too, 6 s after its completion, which leaves workers their time.

**Test.** `test_complete_open_queue_ends_a_clone_that_never_claimed`, seen to fail on the old code.
