# The wait reason blamed hosts that the fork would never use

**Found by** a model that read the journal.

**Symptom.** A queued fork's reason named a submitting host's `max_clone_count=0`, or hosts outside its clone hosts.

**Cause.** It listed every refusal of the first placement.

**Fix.** Hosts that can never run the clone are named only if the others are too few.

**Test.** `test_wait_reason_omits_hosts_that_the_job_never_uses`. Seen to fail on the old code.
