# A restore preferred a deposed leader's uncommitted entries

**Found by.** A tester (a model), area `review_storage`, as a lead. A developer (a model) reproduced it.

**Symptom.** After `store init` on three members with intact data, a confirmed write was gone.

**Cause.** The snapshot with the highest revision won. `store init` applies uncommitted entries too, and a leader that had
lost its quorum had more of them than its successor had commits.

**Fix.** A log that ends in an earlier term than another is not used, as in an election. Restored snapshots have no term, and still
compete by revision.

**Test.** `test_init_prefers_a_commit_to_more_entries_of_a_deposed_leader`. It failed on the old code.
