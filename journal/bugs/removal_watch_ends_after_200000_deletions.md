# The watch for deletions ended silently at its limit

Found by a tester (a model) of the core.

**Symptom.** After 220,000 unrelated deletions on the parent's host, a further deleted file was absent in a clone, which committed.

**Cause.** The removed names had filled the watch's 32 MiB, and it ignored all later events.

**Fix.** Lookups use a table of hashes, for 1.8 million changed names. Beyond the 32 MiB, a directory with a further deletion cannot be listed: that fails the attempt, and its lookups stay exact.
Beyond the table, each unknown name in such a directory counts as removed. Other directories are not affected.

**Test.** `RemovalWatchTest`, with each limit at 0. It cannot run on the old code, which had no such parameter; the tester's script failed there.

**Cost.** Up to about 110 MiB for a fork that outlasts all limits.
