# Replicas on a failed disk were never repaired

Found by a tester (a model), area `operations`. Scripts: `failed_disk_is_never_repaired`.

**Symptom.** With `EIO` on every open, the host's replicas stayed listed.

**Cause.** Only `ENOENT` counted as damage.

**Fix.** Every error of `open` does, except a lack of descriptors or memory. The daemon also probes its
directory every 4 s, so no read is needed.

**Test.** `AuditMovesAReplicaThatCannotBeOpened`. It fails with the fix disabled (seen).
