# A clone that unmapped its reference ring could read zeros

Found by a model that read the code.

**Symptom.** Before Linux 6.10, a clone that had unmapped the ring read zeros for missing pages after its daemon's
death.

**Cause.** The mapping, which that kernel cannot seal, was the only holder of the ring outside the daemon.

**Fix.** The init process creates the ring, keeps it open, and kills the namespace before it exits. Where `mseal` is
missing, the leader thread also registers the ring, so killing init with the daemon releases nothing while the clone
lives. Only a descendant that has unmapped the ring and outlives the clone, init and the daemon is left, for the instant
before the kernel kills it. A seccomp filter on the address was rejected: programs that the clone starts would inherit
it.

**Test.** `test_reader_that_outlives_its_daemon_stays_blocked[unmapping_clone]`. It failed on the old code under
emulated Linux 6.1.
