# A remote write that sets no timestamp can be read

Found by a model that read the code; `remote_write_without_timestamp_is_read.sh` shows it.

**Symptom.** A clone commits a byte that was written after the fork.

**Cause.** The check relies on the server's attributes. An unlink also hides a write that kept the size and the
modification time.

**Attempt.** The page hashes of `closed_input_file_fails_clone.md` detect such a write for files of up to 256 MiB that
the parent's host serves. Larger files, and files that a clone's host reads itself, stay open: only their contents at
the fork instant could show the change, and reading those would delay each fork by the time of a full copy.

**Test.** The script, as an expected failure.

**Second attempt.** A build hashed every open file in full, and served remote files even to hosts that have them. The script
passed. But a parent that merely had a 100 GB file open, on a FUSE server limited to 1 GB/s for each request, got
`-ETIMEDOUT` from `ff_fork`, which otherwise succeeds. Served files also lose their locks, as the third attempt of
`closed_input_file_fails_clone.md` showed. And the hashes still miss a write between the pause and their computation. The
change was dropped.

To a client, a server that sets no timestamp gives the same answers whether an unread byte was written before or after
the fork. Only reading every byte during the pause can tell the two apart, so no fix is left to try.

**Outcome.** A `fork(2)` child gives the same result, so it is a [limit](../../docs/guarantees.md#limits). `test_write_without_a_timestamp_reaches_a_clone_as_it_does_a_child` shows both, and replaces the script.
