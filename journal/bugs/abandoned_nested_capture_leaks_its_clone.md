# A nested fork that timed out kept its clone's resources

Found by the promise checker (a model ran it), in a `repeat-partial` episode under ThreadSanitizer.

**Symptom.** A clone's page source was lost, its `ff_fork` timed out, and it exited. A minute later its host still had
the clone's `ff-init`, four userfaultfds and its multicast group. The episode's second search for leaks, after the
forks' removal, found none. No data is affected.

**Cause.** The abandoned capture's threads wait in `handle_userfault` for the clone's pages. The capture holds the
`CloneAttempt` through `describe_inherited_memory`, and a duplicate of its userfaultfd.

**Attempts.** A weak pointer to the attempt freed the process and the group, but left eight threads blocked with no
pager. Closing the duplicate after `CheckPagers` too did not end the leak, so something else holds the userfaultfd.
Both changes were undone, because closing it elsewhere risks reads of zeros.

**Fix.** The other holder was the blocked read itself. `process_vm_readv` keeps the address space alive, that maps the
reference ring, and the ring holds the userfaultfd. Only a fatal signal ends such a wait. So a read of pages that a clone lacks now runs
in a child that shares the daemon's memory, and that is killed once the clone has left its address space. Robust lists and the
file guard's paths had the same wait, by reading, and use it too. Filling the pages with zeros after the clone's end was rejected,
because a mistake in that condition would be a wrong answer.

**Cost.** One short process for each such read, and an `open` of `/proc/PID/mem` for each checked path. The tracer's reads near a
thread's registers are still direct, so by reading they can hang if exactly those pages are missing when the source is lost.

**Test.** `test_nested_fork_that_lacks_pages_leaves_nothing_behind`, which was seen to fail on the old code.

**Served files.** The same leak failed one more `repeat-partial` episode under ThreadSanitizer, and 1 of about 40 repetitions. There the abandoned capture was in
`pread` of a served file. Its source was lost, and each further request waits for its own source timeout; the requests were not counted. After the first failure, which kills the clone, the file
system now fails reads at once. `WaitsOnlyOnceForALostSource` was seen to fail on the old code. The history of the first episode was not kept.
