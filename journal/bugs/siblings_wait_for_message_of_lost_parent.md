# Clones that all waited for a dead parent waited forever

**Found by** a model that reviewed the fix of `receive_hangs_after_every_sender_is_lost`.

**Symptom.** The fork never ended, and kept its hosts.

**Cause.** Each clone took its siblings for possible senders.

**Fix.** Once the parent has ended, the first remaining clone probes all others every second. If two rounds show that
each only waits without a timeout, and has received nothing in between, their calls return `-EHOSTDOWN`. A clone's other
threads must be in a private futex wait without a timeout, and must not have run. Failing every receive after the
parent's end was rejected, because clones may go on exchanging messages. Python waits in short calls, which
`ff_poll_message` marks as one unlimited wait. A thread that waits in another way, such as `pthread_join`, counts as a
possible sender. So does
a timer or a child, since a reviewer (a model) showed a regression with `receive_with_alarm_fails_as_deadlock`.

**Test.** `test_receives_of_orphans_fail_only_if_no_thread_can_send`. Seen to fail on the old code.

The reviewer's `cancelled_receive_counts_as_deadlock` showed a second regression: a cancelled call still counted as waiting
for 250 ms. The probe now checks each connection. `test_cancelled_receive_is_no_part_of_a_deadlock` failed without that.

**Children and joins** (`orphans_with_child_wait_forever`). A child can make a clone send only through a signal handler, so it now counts
only if the clone has one that runtimes do not install by default. A futex wait on a private mapping, as in `pthread_join`, is idle.
The test's clones now have both, and its case `none` was seen to fail on the old code. Whether a handler or a thread in a timed wait
will ever send is undecidable, and failing such a receive was the first regression above. A `SIGALRM` handler without a pending alarm
is decidable, but `/proc` does not show `ITIMER_REAL`. Letting the library read it was examined by reading and rejected: a value that is sent with the call misses a later `alarm` of another
thread, and a check after the failure comes too late for the other clones. It stays open as `orphans_with_alarm_handler_wait_forever`.
