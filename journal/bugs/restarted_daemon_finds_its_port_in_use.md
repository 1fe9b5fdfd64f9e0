# A restarted daemon found its page port in use

Found by the promise checker: `check_pool_recovers`, seed `b-multicast-repeat-partial-0`, on ae88857, at a load average of over 100.

**Symptom.** After an orderly restart during a fork, the new daemon exited with "binding the page socket to 10.70.1.1:7421 failed: Address already in
use". A start 3 s later succeeded. systemd would have repeated the start, but `flockfork local fault restart` failed.

**Cause.** By reading, since the holder was gone by then: the child that becomes a clone's init process has a copy of the daemon's descriptors
until its `execve`. It does not end with the daemon, and a loaded machine can leave it unscheduled for a while. A tracer process shares them too.

**Fix.** `UdpSocket::Bind` repeats `bind` for up to 5 s while the address is in use. The daemon opens its other listeners later, and that child
closes all of them together. A daemon whose port another program really holds now reports that 5 s later.

**Test.** `UdpSocketTest.BindWaitsUntilThePreviousOwnerClosesThePort`, which failed without the fix. The race itself occurred once, and was not repeated.
