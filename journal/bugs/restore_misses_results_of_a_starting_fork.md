# Results of a fork that the backup shows as starting were not quarantined

Found by a tester (a model), area `operations`. Scripts: `restore_misses_results_of_a_starting_fork`.

**Symptom.** After a restore the files stayed without a warning or a count.

**Cause.** The audit ignored the `OutOfRange` for a clone that the record lacks.

**Fix.** It quarantines them. That includes clones that an elastic fork added after the backup.

**Test.** `AuditQuarantinesTheReplicaOfACloneThatTheRecordLacks`. It fails with the fix disabled (seen).
