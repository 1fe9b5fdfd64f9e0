# A disk that is replaced under a running daemon is never used

Found by a tester (a model), area `upgrades`: `replaced_disk_is_never_used`.

**Symptom.** The host stays ready, and refuses clones and replicas until its daemon restarts.

**Cause.** Only `DataDirectory::Open` initializes a data directory.

**Fix.** Open; none was built.

**Test.** `tests/known_bugs/scripts/replaced_disk_is_never_used.sh`, an expected failure.
