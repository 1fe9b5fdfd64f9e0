# A stalled data disk blocks its host's commits

**Found by.** A tester (a model), area `upgrades`, without a script.

**Symptom.** With the daemon's `fsync` blocked, its clone's fork was still running after 75 s, although other hosts had room.

**Cause.** By reading: the write of the local replica has no timeout, and the host keeps its lease.

**Fix.** None was attempted.

**Test.** `stalled_data_disk_blocks_commit`, an expected failure.
