# Python's map returned values of two versions after a restart

Found by a tester (a model) of the core.

**Symptom.** During a job, a served directory was swapped and got a new entry, or a file was deleted. The parent's daemon then restarted. The remaining items read the other directory's file, or found none.

**Cause.** The second fork keeps the first one's instant, but no watch has covered the time between them, and timestamps show neither change. Only `flockfork map` compares what its tasks read.

**Fix.** The parent's host appends the names that it serves to a file in `served-names`, with the inode of each directory. A fork with an earlier file time loads those of the same user's forks that began within ten minutes after it.
It keeps the names that are provably older than that time; a reviewer (a model) showed that new output directories failed the job otherwise. One that is gone, or is another directory, counts as removed. A log is deleted by a later fork once its parent has exited, or has 64 newer ones.

Failing in each directory that has changed in that time was rejected: after a restart, it would fail every job that writes a log.

**Test.** `test_python_map_reads_one_version_across_forks`. The swap and the deletion failed on the old code; a deleted log fails nothing. `test_served_file_is_compared_across_forks` now deletes the
stored names, so that it still reaches the comparison of `flockfork map`.

**Cost.** One small write for each served directory, without `fsync`.

By reading, a change in a directory that no earlier fork has used stays unnoticed, and all items then get the later state. So does any change if the disk had no room for the log.
