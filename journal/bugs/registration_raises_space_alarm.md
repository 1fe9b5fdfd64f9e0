# A host did not register if its own write filled etcd

Found by a run of the whole suite, in which `RemovalEmptiesADatabaseThatIsFullOfKeys` failed under the sanitizers with "database space exceeded".

**Cause.** `HostRegistry::Register` reclaimed space once, before its writes, and only if etcd had its alarm. Only a refused write raises that. In the failed run, an earlier
reclamation had left 3.9 of 4 MB, so the removal presumably grew the file beyond the quota, and the registration's write was the first to be refused.

**Fix.** A thread repeats the reclamation while the registration waits. Shorter deadlines for the writes were not tried.

**Cost, by reading.** While keys fill etcd, a waiting daemon defragments it up to four times in each attempt instead of once, and its start waits for a reclamation in progress.

**Test.** `HostRegistersIfItsOwnWriteRaisesTheAlarm` forces that state. It fails on the old code with the same message (seen).
