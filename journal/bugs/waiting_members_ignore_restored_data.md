# Waiting members ignored restored data

**Found by.** A tester (a model), area `operations`. Scripts: `waiting_members_ignore_restored_data.sh`.

**Symptom.** After the documented restore, etcd stayed down until the waiting units were restarted.

**Cause.** The loop that waited for a quorum never read the directory again.

**Fix.** One loop now reads the files and decides anew at each step. Data that appears during the wait
counts as a copy, because it may be incomplete.

**Test.** `test_documented_backup_restores_a_cluster_whose_members_wait`, which also runs the documented
backup command. It failed with 0.4.0's programs.
