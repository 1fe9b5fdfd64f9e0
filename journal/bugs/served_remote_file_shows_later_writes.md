# A write through a mapping on the file server went unnoticed

Found by a tester (a model), area `followup_core`: `served_remote_file_shows_later_writes.sh`.

**Symptom.** A clone committed post-fork bytes of an open remote file.

**Cause.** A write to a page that is already dirty sets no timestamp.

**Fix.** The first write to a page does set it, and Linux cleans the page within 35 s. So an open remote file that has
changed in the last 60 s is copied during the pause, unless `trust_file_timestamps` is set. Copying every such file
would add a 3 GB index to each pause, and refuse larger ones. The cost is that copy, or its refusal, for a new file.

Not covered: a server that never sets timestamps for mapped writes, such as one that exports a tmpfs.

**Test.** `test_write_that_a_remote_file_system_hides_is_never_read`, with `open_file`. It failed on the old code.
