# A repaired file stayed in quarantine

Found by a failure of `test_restore_from_a_newer_backup_returns_quarantined_files` on a loaded machine.

**Symptom.** After a second restore of etcd, one history file never left a host's quarantine, where it makes `drain` exit 1.

**Cause.** The janitor replaced the missing replica before that host's audit ran, and the audit moves no file back whose name is in use. Results and images share that code.

**Fix.** It also moves the file back if the other one has equal bytes.

**Test.** `QuarantinedFileIsDeletedOnlyIfARepairHasRestoredItsBytes` forces that order.
