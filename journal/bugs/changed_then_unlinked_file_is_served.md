# The link count decided whether a new change time was a write

Found by a tester (a model), area `memory`: `changed_then_unlinked_file_is_served.sh`, `renamed_file_fails_clones.sh`.

**Symptom.** `cp -p other index && rm index` gave a clone the new bytes, and a rename failed healthy clones.

**Cause.** `CheckUnchanged` excused a new change time exactly if the link count differed.

**Fix.** A new change time is excused only if nobody has truncated the file or had it open for writing. One inotify
instance of the daemon, with one-shot watches, and a lease probe show that. An instance for each file would meet the
limit of 128.

The cost: nothing shows the writers of a remote file, so unlinking one that is read on demand now counts as a change. So
does unlinking a local file if the daemon has reached `fs.inotify.max_user_watches`.

**Test.** `LocalFileTest` in `source_file_test.cc`. I did not run it on the old code, on which the scripts fail.

**Review.** `replaced_remote_file_fails_clones.sh` (area `review_memory`) showed that the first cost broke the promise
that replacing is harmless. On a remote file system, a changed link count excuses the change time again. So there, a
write that keeps the size and the modification time is still missed if an unlink follows.
`test_unlinked_remote_file_is_still_served` checks the unlink, and failed before this change.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
