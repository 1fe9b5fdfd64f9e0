# Python's `map` forked again with a changed file

Found by a tester (a model), area `clients`: `recovery_misses_rewritten_file` and `recovery_misses_renamed_mapped_file`.

**Symptom.** After a restart of the daemon, the values came from two versions of a file that `cp -p` had rewritten, or that was rewritten and renamed.

**Cause.** The comparison used the size and the modification time, and skipped a mapped file whose path was gone.

**Fix.** A new change time counts, unless inotify shows that only a rename, link or mode caused it. A mapped file is followed through renames, and a removed one counts if it was written. The change time alone would fail harmless renames, and hashes would read every library in each call. Each call now holds an inotify instance; without one, every new change time counts.

**Test.** `test_concealed_rewrite_fails_the_job`, and `test_job_forks_again_after_a_change_that_keeps_the_contents` for ordinary work.

A tester (a model), area `python`, then wrote through a mapping and replaced the file. For a removed file, a writer's close now counts too (`test_mapped_write_to_a_removed_file_fails_the_job`).
A writer that still has the removed file mapped goes unnoticed.
