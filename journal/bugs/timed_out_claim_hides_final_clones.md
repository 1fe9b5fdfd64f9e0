# A claim that had timed out kept a receive waiting forever

**Found by** a tester (a model), area `core`.

**Symptom.** Tasks remained and the only clone had committed, but the parent never got `-EHOSTDOWN`.

**Cause.** After a timeout the worker keeps asking for one task, so that a clone which polls gets one. It therefore
stayed active.

**Fix.** That request lapses after 3 s in a clone that has committed. Letting it lapse in every clone would starve one
that polls rarely.

**Test.** `test_timed_out_claim_of_a_committed_clone_keeps_no_receive_waiting`. Seen to fail on the old code.
