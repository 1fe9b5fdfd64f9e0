# Detached submission fails without quorum

Found by a tester (a model), area `history`.

**Symptom.** Etcd loses its quorum for 15 s while `map --detach -- PROGRAM` loads its index. The command exits 1 and the load is lost.

**Cause.** The step that stores the program's image had no retry.

**Fix.** It captures and stores the program again while etcd is unavailable, up to the queue timeout. The image has no name, so a try with an unknown outcome leaves only one that expires with its pin.

**Cost.** One capture for each try.

**Test.** `test_submission_waits_for_a_quorum_after_the_index_load`.
