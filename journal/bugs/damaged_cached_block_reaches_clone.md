# A damaged cached block reached a clone

Found by a tester (a model) of files, containers and users.

**Symptom.** A byte of a block in a host's cache was changed on the disk, and the next fork read it.

**Cause.** A read of the cache checked only the length.

**Fix.** Each read checks the block's SHA-256. A damaged block is fetched again.

**Test.** `BlockCacheTest.DamagedBlockIsForgottenAndStoredAgain`.

**Cost.** Each read that the kernel's cache misses reads and hashes a whole block of 256 KiB. Not measured.
