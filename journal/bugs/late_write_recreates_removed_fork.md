# A late write recreated a removed fork

**Found by.** A tester (a model), area `followup_core`. Scripts: `late_write_recreates_removed_fork.sh`.

**Symptom.** A removed fork came back in the phase `preparing`.

**Cause.** The creating write required only that the record was absent.

**Fix.** It also requires that the fork has no tombstone, and that no tombstones have been trimmed since
the request was made (the new key `last-trim`).

**Test.** `ForkStoreTest.LateCreationDoesNotRecreateARemovedFork`. It was not run on the old code; the
script fails there and passes now.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
