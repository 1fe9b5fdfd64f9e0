# A deleted local pool kept running beside its successor

**Found by.** A tester (a model), area `operations`. Scripts:
`deleted_local_pool_survives_and_quarantines_results.sh`.

**Symptom.** After `rm -rf` and `local up`, the old daemons quarantined the new pool's results.

**Cause.** The supervisor checked once per second that its socket's path existed.

**Fix.** It compares the socket's inode, every 50 ms.

**Test.** `test_deleted_pool_ends_although_a_new_one_has_its_directory`. It failed with 0.4.0's programs.
