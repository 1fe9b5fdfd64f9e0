# Piped jobs deadlock on full pool

Found by a tester (a model), area `core`.

**Symptom.** In `map --output - | map --input -`, the job that forks first never gives up its last clone, although it has no task. With as many such pipelines as free hosts, all wait forever.

**Cause.** A job keeps its last clone. A reader that forks first holds a host without input, and a writer that forks first holds one while its pipe is full.

**Fix.** `PipelineGuard`, in the reader. It does not fork before its pipe has bytes, and while its fork is queued it moves the pipe's bytes into `TMPDIR`, so the writer finishes.
Both apply only while the user has another attached job that writes to a stream. Otherwise `zcat | map` would fill `TMPDIR` on a busy pool, and a slow producer could no longer overlap with the wait in the queue.

Letting idle jobs give up their last clone was rejected. Each turn would move one pipe buffer for one fork, and a fork without a running clone is final.

**Cost.** Up to the writer's whole output in `TMPDIR`, and 1 s at the start of a job whose pipe is silent.

**Limit.** If `TMPDIR` gets within 256 MiB of `min_free_disk_mib`, the jobs wait as before.

**Test.** `test_piped_jobs_share_one_host`.
