# A fork(2) child read zeros beside another thread's MADV_DONTNEED

Found by a model that read the code.

**Symptom.** The child read zeros for unfetched pages that were discarded after its address space had been copied.

**Cause.** The discard's event can precede the fork event, and the child got a copy of the tracker.

**Fix.** The fork barrier is busy from the copy until `fork(2)` returns. A discard of missing pages that is read in that
interval makes the range unknown in the next children, where a fault fails the attempt. Giving the child the old pages
would be wrong if the barrier was busy for an earlier `fork(2)`. The cost is one request for each process of the clone
at an event.

The first version probed the barrier only after the read. A thread that discarded and then forked at once failed
`test_mapping_calls_act_as_in_the_parent`, so an event that is queued while the barrier is idle is now exempt.

**Test.** `test_child_never_reads_zeros_after_an_overtaking_event`, whose own userfaultfd delays the fork event. Its
`madvise` case failed on the old code. Its `munmap` case passed there, and `unmap_during_fork_fails_attempt.sh` records
that the attempt fails.
