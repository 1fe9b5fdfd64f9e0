# One writer of four FIFOs could deadlock

**Found by** a tester (a model), area `map_data`, with the script `stream_lanes_deadlock_with_one_writer`.

**How it showed.** The job hung if the lanes were written in the order a2, b2, b1, a1.

**Cause.** A stalled stream buffered only the other input's streams, and that input's reader waited for its consumer.

**Fix.** With mates, a stalled stream buffers all other streams.

**Test.** `TaskCutterTest.ReadsLanesOfMatesFromOneWriterInAnyOrder`. Seen to hang with 0.4.0.
