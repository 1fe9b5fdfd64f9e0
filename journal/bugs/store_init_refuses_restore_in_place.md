# `store init` refused a backup that was copied in place

**Found by.** A tester (a model), area `followup_core`. Scripts:
`store_init_refuses_restore_in_place.sh`.

**Symptom.** The documented step exited with status 1.

**Cause.** `InitializeEtcdMember` accepted only data in a directory with a new inode.

**Fix.** It accepts any data unless etcd runs, and converts it to a snapshot for the new cluster. A
needless `store init` loses nothing. [etcd-start-policy.md](../etcd-start-policy.md) has the options and
costs.

**Test.** `test_init_keeps_the_last_write_of_the_only_surviving_member`. It failed with 0.4.0's programs.
