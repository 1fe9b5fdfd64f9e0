# Concurrent submissions to a full disk ended their queues

Found by a tester (a model), area `clients`: `disk_full_during_submission_loses_all_outputs`.

**Symptom.** Two submissions returned task IDs, both queues ended, and 20 finished outputs were lost.

**Cause.** The credit checked the free space without reserving it, and a submission has no reply.

**Fix.** The credit allocates the input, and a range on disk is reserved with `posix_fallocate`. A lack of space is then the `-ENOSPC` of
that one call.

**Test.** `test_concurrent_submissions_to_a_full_disk_end_no_queue` in `tests/pool/test_tasks.py`. It failed on 0.4.0.
