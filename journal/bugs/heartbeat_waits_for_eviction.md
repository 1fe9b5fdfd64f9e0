# A heartbeat could wait for an image eviction

Found by the test suite: `SlowStandbyTest.DelaysNeitherHeartbeatsNorFencing` failed once, and then in 2 of 300 runs.

**Cause.** A stack trace showed the heartbeat's thread in `Admission::Allocation::ForceResize`. It had the last reference to the participant of an unknown fork,
whose empty allocation took the admission's mutex in its destructor. An eviction holds that mutex.

**Fix.** The destructor of an empty allocation takes no lock.

**Test.** `DestructionOfAnEmptyAllocationDoesNotWait` was seen to fail on the old code. The first test is unchanged, and passed 840 runs.
