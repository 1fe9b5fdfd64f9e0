# A remote write that sets no timestamp can be read

Found by a model that read the code; `remote_write_without_timestamp_is_read.sh` shows it.

**Symptom.** A clone commits a byte that was written after the fork.

**Cause.** The check relies on the server's attributes. An unlink also hides a write that kept the size and the
modification time.

**Attempt.** The page hashes of `closed_input_file_fails_clone.md` detect such a write for files of up to 256 MiB that
the parent's host serves. Larger files, and files that a clone's host reads itself, stay open: only their contents at
the fork instant could show the change, and reading those would delay each fork by the time of a full copy.

**Test.** The script, as an expected failure.
