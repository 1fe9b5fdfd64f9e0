# Detached submission fails without quorum

Found by a tester (a model), area `history`.

**Symptom.** Etcd loses its quorum for 15 s while `map --detach -- PROGRAM` loads its index. The command exits 1 and the load is lost.

**Cause.** By reading, in `map/detached/submission.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/detached_submission_fails_without_quorum.sh`, an expected failure.
