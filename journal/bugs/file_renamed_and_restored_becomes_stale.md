# Unchanged files become stale after a rename and its reversal

Found by a tester (a model), area `review_final`: `file_renamed_and_restored_becomes_stale`.

**Symptom.** A task renames a directory and renames it back. `map` renames the files in it to `NAME.stale`.

**Cause.** `TaskFileSystem::HideRenamedEntry` marks them as replaced. It came with the fix for an earlier output that passed for the job's
own, which was worse.

**Fix.** The mark is skipped if the contents equal the host's file.

**Test.** `test_file_that_a_task_renames_and_restores_stays`. Seen to fail on the old code.
