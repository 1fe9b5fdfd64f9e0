# A slow file server's clock gives a clone later bytes

Found by a tester (a model) of files, containers and users.

**Symptom.** The server of a served mount lags 30 s. A file that is rewritten after the fork counts as unchanged.

**Cause.** The reader compares the server's timestamps with this host's fork instant.

**Fix where the server keeps access times.** An earlier argument held that no read-only request returns the server's time. One does: with `relatime`, the first read after a write sets the file's access time.
If that time moves during the reader's own read, it gives a lower bound for the lag, and so for the change by this host's clock. A change after the fork fails the attempt. The daemon keeps the last 65,536
such results, since a later read shows nothing.

**Test.** `test_rewrite_on_a_file_server_whose_clock_lags_fails_each_attempt`, seen to fail on the old code. It also reads a file that was written just before the fork. NFS itself was not run.

**Cost.** One more request to the server for each block of a file that nobody has read since its last write.

**Open; no fix exists** if another process has read the file first, the server has `noatime`, or this host's cache answers the read, on a server that the parent's host may only read. Take a file with the change time T - 29 s, for a fork at T. On a correct server it was
written before the fork and must be served. On one that lags 30 s it was written after the fork and must be refused. Both give the same
answer to every read-only request about it, and no event reports another client's write. A write within 20 ms of the fork also passes, or 2 s with whole seconds.

| Option | Why it fails |
|---|---|
| A margin | Fails each job whose input was written within it, and a larger lag still passes |
| Create a file to read the server's clock | Needs a writable directory, and changes its times for all other forks and programs |
| Apply one file's lag to the whole server | A file system that reports access times late would then fail every recent file |
| [Record the versions near the arguments](fast_server_clock_fails_detached_parent.md) | Built for stored images, whose capture may be slow. Before each `ff_fork` returns, it would cost a call to the server for each file |

A `fork(2)` child also reads the later bytes, and the tasks of `map` cannot mix two versions.

`tests/known_bugs/scripts/slow_file_server_clock_gives_later_bytes.sh` shows the remainder.

**Another design.** No fix is left while a timestamp of the server is compared with this host's clock. A snapshot on the server at the fork would help. So would recording the version of every served file before `ff_fork` returns,
and comparing versions only for equality, which costs a walk of the mount. A list of the files that a clone will read, from the caller, would bound that walk.
