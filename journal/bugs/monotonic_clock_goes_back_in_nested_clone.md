# A nested clone's monotonic clock went back

Found by a tester (a model), area `memory`.

**Symptom.** A clone forked while another thread was inside the vDSO's `clock_gettime`. In the nested clone, that call returned a time up to 0.95 s too early.

**Cause.** In a time namespace, the vDSO adds the offsets after its last test of the sequence count. So the call added the new namespace's offsets to the old host's time.

**Fix.** Such a call finishes on [a frozen copy](../foreign-vdso.md) of the parent's data, with the parent's offsets. No other process can read those pages, so
the snapshot process writes them to a pipe. That also makes such an image run on another kernel build.

Entering the namespace with `setns` was rejected, because it needs a process with one thread, and so a fork of the daemon.

**Cost.** A new command of the snapshot process. A guest of an earlier build answers it with no data, and keeps the bug.

**Test.** `tests/state/nested_clock_read.c` interrupts a call at each instruction. It failed on the old code.
