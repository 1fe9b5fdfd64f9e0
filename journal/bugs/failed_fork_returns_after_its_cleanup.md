# A failed `ff_fork` returned up to 1.3 s after its timeout

Found by the promise checker: `check_fork_outcome` reported 15 calls that returned 0.5 to 1.19 s late on an overloaded machine.

**Symptom.** The header lets the call outlast `timeout_ms` only while the outcome of the commit is unknown. With a clone host that
answers no reservation, every call was 0.33 to 0.38 s late. If etcd was paused as well, it was 1.32 to 1.33 s late. No commit had begun.

**Cause.** `ForkLaunch::AbortFork` cleaned up before it answered the parent. It waited up to 0.3 s for the hosts to confirm the cancellation of their
reservations, closed the image, and waited up to 1 s for etcd to record the abort. A round that ended just before the deadline also waited for
its cancellations beyond it. Overload lengthens the same waits. The histories of the 15 calls were not kept, so they could not be attributed one by one.

**Fix.** If less than 1.3 s of the timeout remains, the parent gets its error first. No commit is possible by then. A fork that is not elastic
awaits the cancellations of a round only until its deadline. The two cases above were then 0.02 and 0.03 s late, at a load average of over 100.

**Cost.** For a moment after a timeout, `flockfork forks` can still list the fork as queued, and hosts can still hold its reservations. The next
fork waits for them as for any busy host.

**Test.** `tests/promises/test_fork_timeout.py`. Both tests failed without the fix.

**Remains.** [A stalled step of the capture](stalled_capture_outlasts_fork_timeout.md) can add 1 s. An elastic fork whose capture times out can
also wait 0.3 s for a silent host.
