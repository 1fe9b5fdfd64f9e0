# A slow file server's clock gives a clone later bytes

Found by a tester (a model) of files, containers and users.

**Symptom.** The server of a served mount lags 30 s. A file that is rewritten after the fork counts as unchanged.

**Cause.** The reader compares the server's timestamps with this host's fork instant.

**Open; no fix exists** for a server that the parent's host may only read. Take a file with the change time T - 29 s, for a fork at T. On a correct server it was
written before the fork and must be served. On one that lags 30 s it was written after the fork and must be refused. After the fork, both servers give the same
answer to every read-only request: none returns the server's time, and no event reports another client's write. So only a request before the fork returns can
tell them apart, and that for each file that a clone might open, which is the whole mount.

| Option | Why it fails |
|---|---|
| A margin | Fails each job whose input was written within it, and a larger lag still passes |
| Create a file to read the server's clock | Needs a writable directory, and changes it. Each fork would wait for each server, also a hung one that it never uses |
| [Record the versions near the arguments](fast_server_clock_fails_detached_parent.md) | Built for stored images, whose capture may be slow. Before each `ff_fork` returns, it would cost a call to the server for each file |

A `fork(2)` child also reads the later bytes, and the tasks of `map` cannot mix two versions.

**Test.** `tests/known_bugs/scripts/slow_file_server_clock_gives_later_bytes.sh`.
