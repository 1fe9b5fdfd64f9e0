# `store init` ran beside an etcd of 0.4.0

**Found by.** A tester (a model), area `upgrades`. Script: `store_init_during_upgrade_rolls_back_commits.sh`.

**Symptom.** The command succeeded on running members, and their next restart undid all later commits.

**Cause.** It recognized a running member by a lock that 0.4.0 does not take.

**Fix.** It also tests etcd's own lock on the database.

**Test.** The last case of `test_members_of_0_4_0_are_upgraded_singly_or_together`. It failed on the old code.
