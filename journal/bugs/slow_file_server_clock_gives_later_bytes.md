# A slow file server's clock gives a clone later bytes

Found by a tester (a model) of files, containers and users.

**Symptom.** The server of a served mount lags 30 s. A file that is rewritten after the fork counts as unchanged.

**Cause.** The reader compares the server's timestamps with this host's fork instant.

**Open.** Not attempted. A read-only client cannot read the server's clock, and no event tells it of the write. A margin would fail each
file that is written shortly before its job. The tasks of `map` at least cannot mix two versions.

**Test.** `tests/known_bugs/scripts/slow_file_server_clock_gives_later_bytes.sh`.
