# A part that overlapped the abort stayed in MinIO

Found by a tester (a model) of commits, in 9 of 45 killed jobs.

**Symptom.** After SIGTERM, MinIO listed the upload again, with about 8 MB that no request could delete.

**Cause.** MinIO checks the upload only at the start of a part's write. `map` aborted while its workers were writing.

**Fix.** A failed job still receives the results of its write tasks, and waits up to 2 s for them and for its own writes before it aborts. After SIGKILL, the cleanup process waits 2 s.
Killing the workers first was rejected: the server continues with a body that it has received whole.

A write that takes longer, or a redundant one, can still overlap. Only MinIO's sweep of stale uploads frees that part.
`test_slow_part_that_overlaps_the_abort_leaves_no_upload` shows it. No wait is long enough for a paused writer.

**Test.** `test_abort_follows_the_running_writes`. The tester's script then left no upload in 120 jobs.

**Cost.** A job that fails during a stalled write exits up to 2 s later.
