# A member ran from a deleted database, and gave damaged backups

Found by a tester of the store (a model).

**Symptom.** A member received a snapshot during a stalled defragmentation. It kept answering correctly, but a backup from it
could not be restored.

**Cause.** etcd 3.4 renames the defragmented old database over the snapshot, and a backup reads the file by its path.

**Fix.** The log monitor stops a member whose etcd has had only a deleted database open for 3 s. Its next start replaces it.

**Cost.** One listing of etcd's descriptors each second. A backup that is taken on that member within those seconds is still
damaged.

**Test.** `test_member_whose_database_is_replaced_under_it_stops`.
