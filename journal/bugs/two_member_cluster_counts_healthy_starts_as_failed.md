# With two etcd members, every start counted as failed

Found by a tester (a model), area `operator`.

**Symptom.** After three restarts and the addition of a third member, a member discarded its intact data and had itself replaced. No result was lost.

**Cause.** The thread that resets the count also compares the members' hashes, and ran only with more than two members.

**Fix.** Only the comparison needs three.

**Test.** `test_successful_start_of_one_of_two_members_does_not_count_as_failed`, seen to fail on the old code.
