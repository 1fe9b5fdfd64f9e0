# The check of a Slurm allocation waited at the wrong step, and for the wrong time

- Found by: a tester (a model), area `access`, with three scripts.
- `user_without_allocation_blocks_allocated_node`: the allocated user's fork failed with `EAGAIN` on an idle node.
  Another user's jobs were checked only at the restore, and each refusal waited up to 1 s for a new query while the job
  held the node. The check now precedes the reservation, which carries the owner (control protocol 5). A denial from
  after the fork's start is returned at once, and renewed in the background. Reusing any recent denial would have failed
  a job whose allocation had just begun, since five starts take less than a second. A fork's first refusal can still
  wait for one query.
- `slow_slurm_prevents_restart`: with queries of 3 s no clone restarted. An answer expired 1 s after its query's start,
  and a restart waits 3 s. It now counts from its arrival, for at least the query's duration, and also for calls that
  began during the query.
- `slurm_outage_reason_is_hidden`: the check's timeout equalled the default fork timeout, so its reason came too late.
  It now ends after three quarters of the caller's remaining time.
- Tests: `DenialAfterTheStartOfAForkRefusesItWithoutAWait` and `SlowAnswerAdmitsALaterCallWithAShortDeadline`, which I
  did not run on the old code, and `test_outage_refuses_new_clones_and_keeps_running_ones`.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed (the first test failed, and the second hung).
