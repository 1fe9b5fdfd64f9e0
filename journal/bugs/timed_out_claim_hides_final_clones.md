# A claim that had timed out kept attracting tasks

**Found by** a tester (a model), area `core`. Further script: `timed_out_claims_delay_task`.

**Symptom.** The parent never got `-EHOSTDOWN` although the only clone had committed. With several such clones, a task
waited at each in turn, for growing times.

**Cause.** After a timeout the worker keeps asking for one task, so that a clone which polls gets one.

**Fix.** A task that is not claimed within 250 ms returns to the queue, and the request lapses. That time doubles with
each lapse, because a fixed one would starve a clone that polls rarely. A first fix let the request lapse only after a
commit, which missed the second script.

**Test.** `test_timed_out_claim_of_a_committed_clone_keeps_no_receive_waiting` and
`test_task_passes_clones_whose_claims_have_timed_out`. Seen to fail on the old code.
