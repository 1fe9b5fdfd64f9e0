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

**Fix.** It has two parts, neither of which trusts that a longer file is an append:

- Before `ff_fork` returns, the parent's host hashes each page of the smallest open files that it has not copied, up to
  256 MiB. It serves a page for as long as the hash matches. That costs one read of those files for each fork, limited to
  an eighth of the remaining timeout. Sampling a larger file was rejected, since it misses a write beside an append.
- A file of up to 256 MiB that was written in the last hour is served even on a host that has it, so it keeps its size and
  needs no check at a commit. Its pages come from that host's file until this changes. It shows the original's inode
  number, mode and owner, but another device and another link in `/proc/self/fd`, and its reads pass through FUSE.

Access times and inotify were considered as proof that a clone has not read since the append. Both miss a mapping
between two appends, and other machines' writes.

What remains: an append to an older file costs the running attempts one restart (`append_to_old_input_fails_attempt.sh`),
and one to a file beyond the limit still fails clones that read it (`append_to_unhashed_input_fails_all_attempts.sh`).

**Test.** `tests/state/appended_files.c`. It failed on the old code.
