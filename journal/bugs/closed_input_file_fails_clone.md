# An append fails a clone that has closed the file

Found by a tester (a model), area `review_memory`: `closed_input_file_fails_clone.sh`.

**Symptom.** The attempt fails at its commit, although it has read only bytes of the fork instant. A restart gets the
file served.

**Cause.** The check of reopened files knows neither when a clone read nor what a write changed.

**First attempt.** Nothing was built. Serving every small file would avoid it, but changes the inode and the path that
programs see. The check stays, because the earlier wrong answer was worse.

`append_to_large_input_fails_all_attempts.sh` has the same cause. Its file is too large to have been copied, so the
restarts fail too. The attributes cannot tell an append from a longer rewrite.

**Second attempt.** Four designs were considered, and none was built:

- A digest of the original length accepts a clone that has read the appended bytes, or a rewrite that was undone. For a
  served file it must also be computed before `ff_fork` returns.
- Ending the check when the clone closes the file needs proof that its last reference is gone. inotify does not identify
  the description, and a scan of `/proc` races with threads and misses descriptors in transit.
- An OFD lock on the description gives that proof, but blocks other programs' write locks.
- A held lease would allow a copy before the write, but fails a writer's `open` with `O_NONBLOCK`.

**Fix of the restarts.** Before `ff_fork` returns, the parent's host hashes each page of the smallest open files that it
has not copied, up to 256 MiB. It serves a page for as long as the hash matches. That costs one read of those files for
each fork, limited to an eighth of the remaining timeout. Sampling a larger file was rejected, since it misses a write
beside an append (`append_to_unhashed_input_fails_all_attempts.sh`).

**Third attempt for the running clone.** Files written in the last hour were served through FUSE even on a host that had
them, which kept their size and made the script pass. A tester (a model) of area `review_state` showed that `flock` on
such a file excluded no other clone, and that `copy_file_range` and extended attributes failed, so it was undone. An
append therefore still costs the running attempts one restart.

**Test.** `tests/state/appended_files.c`. It failed on the old code.

**Scripts.** `append_to_second_input_fails_clone.sh` shows that the 256 MiB are a total. A higher limit would only move the
threshold, and delay every fork with such files. The third attempt was undone for `recent_lock_file_excludes_no_clone.sh`,
`recent_database_loses_its_locks.sh`, `recent_input_fails_file_system_calls.sh` and
`overwritten_input_is_reported_as_lost_source.sh`.

**Attempt without the limit.** A build hashed all open files. `append_to_second_input_fails_clone.sh` and `append_to_unhashed_input_fails_all_attempts.sh` passed, and `closed_input_file_fails_clone.sh` did not.
A fork with an open, cached and sparse file of 3 GiB took 0.24 and 0.27 s instead of 0.05 and 0.06 s. It was dropped: the time limit of the hashing would become the threshold, so the
outcome would depend on the load, and each fork with an open file of reads would spend all of that time.
