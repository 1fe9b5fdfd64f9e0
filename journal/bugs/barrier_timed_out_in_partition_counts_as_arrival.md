# A barrier call that timed out during a fault still counted

**Found by** testers (models), areas `review_clients` and `core`. Further scripts:
`barrier_timed_out_in_daemon_pause_counts`, `cancelled_barrier_counts_after_join`.

**Symptom.** A member got `-ETIMEDOUT`, or its thread was cancelled, and the others then passed without it.

**Cause.** Only a write to etcd withdraws an arrival, and the library returned without waiting for that write.

**Fix.** No protocol can both keep every timeout and agree on the outcome across a partition, so the fix is a two-phase
commit that makes the uncertain period short. A call with a timeout first announces itself, which opens nothing. Once
all members have, the daemon proposes the arrival; the library acknowledges it and from then on waits for the daemon, as
`ff_fork` does for an unknown commit. A cancellation waits for the withdrawal. After a restart of the daemon, a parent
that may have arrived gets `-ECONNRESET`. Rejected: always waiting for the withdrawal, which turns each timeout without
etcd into a hang; and arrivals with an expiry time, which need synchronized clocks and still leave a member that is cut
off unaware of an opening.

**Test.** `test_call_counts_only_if_it_succeeds`. Seen to fail on the old code.
`test_cancelled_call_consumes_nothing[barrier]` has a further assertion.

**Cost.** A second write for each member but the last, if its call has a timeout, as all of Python's do. The first
arrival at a barrier waits at least 200 ms, so that a last member with timeout 0 still passes. `MemberRecord` has a new
field. A member that polls must call again before the barrier can open.

A reviewer (a model) found two gaps, both now tested in the same file. With `restarted_clone_keeps_arrival_after_timeout`,
a timeout in the first phase left the arrival of an earlier attempt, so such a call skips that phase. With
`python_barrier_timeout_hides_arrival`, Python raised the timeout although the withdrawal had failed.
`test_call_counts_only_if_it_succeeds` then failed once: the withdrawing call timed out while the daemon was still ending the
abandoned poll before it. It now waits for that one.

**Why such a call must outlast its timeout.** Let A's arrival be in etcd, and A then be cut off. In one execution B arrives and passes, and in
another it never calls. A sees the same in both. At its timeout, 0 is wrong in the second, and `-ETIMEDOUT` in the first. If B waits for an
acknowledgement from A, the same holds for the last message of that exchange. A third answer, "unknown", would be in time, but is no
`-ETIMEDOUT` either: a program that repeats the call after timeouts would fail in an outage of etcd, through which barriers are promised to wait. A program that needs
the bound has that answer in `ff_poll_barrier`, which always keeps its timeout.
