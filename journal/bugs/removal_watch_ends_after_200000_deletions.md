# The watch for deletions ended silently at its limit

Found by a tester (a model) of the core.

**Symptom.** After 220,000 unrelated deletions on the parent's host, a further deleted file was absent in a clone, which committed.

**Cause.** The removed names had filled the watch's 32 MiB, and it ignored all later events.

**Fix.** A directory with a removal that could not be stored is marked. Its listing fails the attempt, as does the lookup of an absent name there. The names of a deleted directory are dropped, since the
removal of its own name covers them, and a directory with fewer than 16 has twice the limit.

A reviewer (a model) showed two faults of the first version. An unrelated `rm -r` failed a Python import beside a deleted log. And each fork had tables of its own, so 16 waiting jobs took 524 MiB. All watches of a daemon now
share one `RemovalLog`, with sequence numbers.

**Test.** `RemovalLogTest`, with small limits. It cannot run on the old code, which had no such class; the tester's script failed there.

**Cost.** Up to about 120 MiB in the daemon, whatever the number of forks. After each 1.8 million changed names, the temporary files that exist at that moment count as removed once they are deleted.
