# The documented backup succeeded on an etcd member that was cut off

Found by a tester of the operator's tools (a model).

**Symptom.** `etcdctl snapshot save` exited 0 with the state from the start of the partition. A restore then forgot a result that had
been confirmed before the backup.

**Cause.** etcd's snapshot call reads the local database without a quorum, and the manual had no other step.

**Fix.** The command first deletes an absent key on the same member. That passes through the log, so the member has applied every earlier
commit. A read was rejected, because before etcd 3.4.42 a deposed leader can answer it.

**Cost.** Operators have to change their backup scripts. `etcdctl snapshot save` alone behaves as before.

**Test.** `test_documented_backup_fails_on_a_member_that_is_cut_off` runs the manual's command.
