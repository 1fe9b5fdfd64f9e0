# A reopened file showed later writes

Found by a tester (a model), area `followup_core`: `reopened_file_shows_later_writes.sh`.

**Symptom.** A clone committed bytes that the parent had written after `ff_fork`.

**Cause.** The file's identity was compared once, at the restore.

**Fix.** The clone's host checks reopened files as the parent's host checks served ones: after it has received a result,
a task's outcome or a message and before that counts, after a nested capture, and at a successful exit. A change fails
the attempt, and the next one gets the file served. A file whose writes could escape the check is always served. Serving
every file would send a shared input over the parent's link, and lose it with that host.

The cost: one `statx` for each reopened file and task, which is a round trip on NFS; and a write fails an attempt even
if that never reads the file. The descriptor has format 5.

**Test.** `test_later_write_to_a_reopened_file_never_counts`. Its three cases failed on the old code.
