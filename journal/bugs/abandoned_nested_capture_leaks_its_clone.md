# A nested fork that timed out keeps its clone's resources (open)

Found by the promise checker (a model ran it), in a `repeat-partial` episode under ThreadSanitizer.

**Symptom.** A clone's page source was lost, its `ff_fork` timed out, and it exited. A minute later its host still had
the clone's `ff-init`, four userfaultfds and its multicast group. The episode's second search for leaks, after the
forks' removal, found none. No data is affected.

**Cause.** The abandoned capture's threads wait in `handle_userfault` for the clone's pages. The capture holds the
`CloneAttempt` through `describe_inherited_memory`, and a duplicate of its userfaultfd.

**Attempts.** A weak pointer to the attempt freed the process and the group, but left eight threads blocked with no
pager. Closing the duplicate after `CheckPagers` too did not end the leak, so something else holds the userfaultfd.
Both changes were undone, because closing it elsewhere risks reads of zeros.

**Test.** `test_nested_fork_that_lacks_pages_leaves_nothing_behind` is an expected failure (seen). An episode of the test
suite is one too if its only violations are such leaks, on the host of a nested fork with that timeout. The full check
still reports them.
