# `drain` of a host that is down did not say that its quarantine was unchecked

Found by a tester of the operator's tools (a model).

**Symptom.** It printed "is drained" for a disk with a quarantined result.

**Cause.** Only the host can list that directory.

**Fix.** The command says that it could not check, and what to do. The check of a host that is up now includes the history.

**Attempts.** Exiting 1 was rejected, because a dead host could then never be drained. A count in etcd was rejected too: a host
that was down during the restore has not written one.

**Cost.** None.

**Test.** `test_restore_from_a_newer_backup_returns_quarantined_files`.
