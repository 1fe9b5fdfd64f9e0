# A barrier call that timed out counted as an arrival

Found by a tester (a model), area `cluster`. Scripts: `timed_out_barrier_counts_as_arrival`.

**Symptom.** The barrier opened for a clone although the parent had given up.

**Cause.** The arrival was written first and never withdrawn, on purpose.

**Fix.** A call that times out or is cancelled withdraws it, on the condition that an absent member's key is
unchanged. If the barrier has opened meanwhile, the call returns 0. A view that mixes revisions could show a
withdrawn arrival beside a later one, so only a snapshot decides. Many members that wait in short calls might
never all be present, so Python's 250 ms calls use `ff_poll_barrier`, which keeps the arrival, and only its
last call withdraws. Cost: a read of the fork and a write for each timeout.

**Test.** `test_barrier_survives_timeouts_and_restarts_and_breaks_on_a_final_member` required the opposite of
the promise, and now requires the promise. It fails without the fix (seen). Also
`BarrierIgnoresAWithdrawnArrivalThatTheViewStillHas`.

A fault between the arrival and its withdrawal is the subject of `barrier_timed_out_in_partition_counts_as_arrival`.
