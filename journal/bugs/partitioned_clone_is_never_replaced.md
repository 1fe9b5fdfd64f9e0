# A clone that reached etcd but not its task queue was never replaced

**Found by.** A tester (a model), area `map_data` and `clients`. Scripts:
`partitioned_clone_is_never_replaced.sh`, `task_stays_on_host_cut_off_from_submitter.sh`.

**Symptom.** The job made no progress beside idle hosts.

**Cause.** Only an expired lease ended an attempt, so the clone kept counting as running.

**Fix.** The worker ends an elastic fork's attempt after 5 s of failed connections while both hosts have
a lease. That costs no attempt. Deciding in the coordinator was rejected, since with a resident parent it
is on a third host.

**Test.** `test_clone_that_cannot_reach_its_task_queue_restarts_elsewhere`. It failed with 0.4.0's
programs.
