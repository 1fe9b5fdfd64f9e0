# A file that `cp -p` had emptied passed for empty

Found by a reviewer (a model).

**Symptom.** After the fork, `cp -p` overwrote a served file with an old, empty one. The clone found it empty, and committed.

**Cause.** An empty file counted as emptied only with a modification time after the fork.

**Fix.** The lookup of an old, empty file also fails the attempt if [the watch has seen a change of its attributes](changed_mode_gives_eacces.md#the-permissions-to-execute-and-write).

**Test.** The case with `cp -p` of `test_change_does_not_pass_for_an_absent_file`, seen to fail on the old code.

**Cost.** A `chmod` or `chown` of an old, empty file fails its lookup too.

**Open** without the watch: on a file server, and for a clone's own file in a nested fork. Also if only the modification time is set (`emptied_file_with_only_old_modification_time_is_empty.sh`),
which the kernel reports as `FAN_MODIFY`. Not tried: watching for that costs an event for each write on the host, and the timestamps alone are those of a renamed empty file.

**The fix that is left** is that watch for `FAN_MODIFY`. It stays untried, because [the watch for `FAN_CLOSE_WRITE`](deleted_wal_file_hides_commits.md), which gets fewer events, made other forks time out. Failing for every old, empty file with a new change time is sound,
but fails a clone after each `mv` or `ln` of a marker file. Sizes that are recorded before the fork, or a snapshot, would need neither.
