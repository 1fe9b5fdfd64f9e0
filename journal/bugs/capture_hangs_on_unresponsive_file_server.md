# The capture hung on a robust mutex in a remote file

Found by a tester (a model), area `followup_core`: `capture_hangs_on_unresponsive_file_server.sh`.

**Symptom.** The parent stayed stopped until the file server answered.

**Cause.** The tracer thread, which cannot be abandoned, walked the robust lists.

**Fix.** The worker for blocking calls walks them.

**Test.** `test_stalled_file_server_fails_the_fork[stalled_mutex]`. It hung on the old code.
