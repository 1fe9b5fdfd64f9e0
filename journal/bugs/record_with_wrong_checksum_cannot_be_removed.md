# A fork with a corrupt record could not be removed

Found by a tester (a model), area `operator`.

**Symptom.** After a restore from a damaged member, a fork's record had a wrong checksum on all members, and `remove` failed with it.

**Cause.** `remove` reads the record for its owner and its replicas.

**Fix.** Root can remove such a fork without reading it. The tombstone then lists no result, so the hosts quarantine their replicas.

**Test.** `OnlyRootRemovesAForkWithACorruptRecord`.
