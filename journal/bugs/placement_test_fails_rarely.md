# The test of repeated placement failed rarely

**Found by** a model that ran the tests. No log of the failure was kept.

**Search.** `test_concurrent_forks_share_no_host_and_a_repeated_fork_returns_to_its_hosts` passed 48 runs on two busy
cores, and its steps 42 times in one pool. Reading gave two causes, so which one had struck is unknown.

**Cause 1.** A host records the exit of a clone before it frees the reservation, so it could decline a fork that had
seen it idle. It now leaves such clones out of the count. A loop of forks without pauses did not hit this window on the
old code, so it has no test.

**Cause 2.** A spare replaces a host that answers 50 ms later than three times the median. That is intended, and the
test forbade it. Short stops of the daemons reproduce this failure. The daemon now logs the number of slow hosts, and the test compares two forks that had none.
