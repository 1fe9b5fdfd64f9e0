# A fork(2) child read zeros beside another thread's mremap

Found by a tester (a model), area `memory`: `child_reads_zeros_after_concurrent_mremap.sh`.

**Symptom.** The child read zeros at the destination of a concurrent `MREMAP_FIXED`, and the clone succeeded.

**Cause.** The child got a copy of the tracker when the fork event was read. The kernel queues events after it has
released the address space's lock, so that copy could lack a move that the child has, or have one that it lacks.

**Fix.** In a process with several threads, the fork barrier now holds the child until its parent has no outstanding
event. Each move or unmap of that interval is compared with the child's registrations. Where they leave the order open,
the range becomes `kUnknown`, and a fault there fails the attempt. Applying such a move instead is not safe:
`MREMAP_FIXED` after the fork and `MREMAP_DONTUNMAP` before it leave the same registrations. The cost is about one more
pass of the fault thread for each such `fork(2)`.

Not covered: a `MADV_DONTNEED` that starts after the kernel has copied the address space, and whose event overtakes the
fork event. That needs the forking thread to be preempted between the two, and leaves no trace in the child.

**Test.** `test_child_never_reads_zeros_after_a_concurrent_move`. It failed on the old code.
