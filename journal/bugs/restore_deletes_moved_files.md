# A restore of etcd lost the history, images and stored files that had changed since the backup

Found by a tester of the operator's tools (a model).

**Symptom.** A segment that had moved, or lost one job to `remove`, had no copy afterwards. An image whose hosts had been drained
was lost beside two intact replicas. If a task had read a further file, no version of the image's added files remained.

**Cause.** The audits took the lack of a listing for a deletion, and never listed a surviving copy. A removal wrote a new segment
and deleted the one that the backup lists, and so did each new version of the added files.

**Fix.** See [one set of rules](../replica-rules.md). Segments get tombstones, are quarantined without one, and never change: a
removal adds the job's ID to the segment's record. That also ends a race in which one of two concurrent removals read a deleted
segment as empty. A version of the added files that is larger than the listed one, or whose listed one is lost, is merged into it.
A host that has reached the limit of 64 MiB now keeps all files of another host's version, which a tester had suspected it to
drop.

**Attempts.** The first merge also ran when the listed hosts were registered but not yet listening, and the second when they were
not yet registered, as during a restart of all daemons. Each wrote a needless copy on a drained host, and failed the test once. A
smaller version is now merged only if a listed host reports the loss.

**Cost.** A removed job's bytes stay in files of root until the segment expires, and its ID takes about 25 bytes of etcd. Hosts
that launch one image at the same time can each add 64 MiB to it.

**Test.** `test_restore_after_all_files_have_moved_and_changed`, `test_restore_from_a_newer_backup_returns_quarantined_files`,
`AuditDeletesOnlyCredentialsAndSegmentsWithATombstone`, `ConcurrentRemovalsSkipNoJobAndChangeNoFile` and `StoredFilesTest`.

A tester (a model), area `operator`, found that a parent's added files still did not return if a host of the backup's version had been retired: the merge of the newer version waited
for the listed one, and so did every further file. A larger version is now published without it. In the rare case that it is no successor, the parent's host is asked for the missing files again, with the usual check for changes.
The test is `test_restore_after_all_files_have_moved_and_changed[one_is_retired]`.

That tester also found that a newer version was merged only at an age of 2 minutes. Until then tasks asked the parent's host, and stored that a deleted file was absent. A version that is older than the daemon is now merged in its first
pass: `test_restore_keeps_a_file_that_was_stored_just_before_it`. By reading, a task can still ask the parent's host while no host with that version has started.
