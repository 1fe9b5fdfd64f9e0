# A read of a served file returns an error when the daemon dies (open)

Found by the promise checker (a model ran it), in one `compound` episode.

**Symptom.** A clone got `ENOTCONN` from an inherited file, and ran on for an instant. It cannot commit, but its own writes elsewhere take effect.

**Cause**, by reading. The daemon's death closes `/dev/fuse`, which ends pending reads before the namespace's init process has killed the clone.

**Fix.** None was built, for lack of time. The init process could hold `/dev/fuse` until it has killed the namespace, if the destructor of the file
system no longer relied on closing it.

**Test.** `tests/known_bugs/scripts/served_file_read_fails_when_daemon_dies.sh` exits 1, and its control 0.
