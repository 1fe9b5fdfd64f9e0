# FF_FORK_CALLING_THREAD mixed two instants

Found by a tester (a model), area `memory`: `calling_thread_fork_mixes_instants.sh`.

**Symptom.** A clone had the private memory of the `fork(2)`, and later writes in shared memory.

**Cause.** The parent's other threads ran until the daemon had copied the child's shared memory.

**Fix.** If the parent has other threads and a writable shared mapping, the daemon traces the calling thread's system
calls, stops the others when it enters `fork(2)`, and resumes them after the capture. Stopping them earlier would
deadlock on the locks that `fork(2)` takes. Comparing the memory before and after would refuse healthy Python programs
at random. The cost is that pause, and that such a parent cannot be under a debugger. Other parents are not stopped, so
a file offset or a pipe that another thread uses can be later than their memory, as in any `fork(2)` child.

**Test.** `tests/state/calling_thread_instant.c`. It failed on the old code.

**Review.** `calling_thread_fork_mixes_memfd_instants.sh` (area `review_memory`) wrote to a memfd without mapping it. An
open unlinked file now stops the threads too. `tests/state/calling_thread_memfd.c` checks it.

`traced_parent_refuses_python_map.sh` showed that a parent under `strace` was refused, unlike in 0.4.0. If the daemon
cannot attach, it now accepts the capture when every other thread was blocked before the `fork(2)` and after the capture,
with equal context switch counts. The refusal stays if one has run. `tests/state/traced_parent.c` checks both cases.
It and `calling_thread_memfd.c` failed on the code before their fixes.

With `FF_FORK_DETACH_DESCRIPTORS`, a named semaphore no longer causes the stop or the refusal, because libraries such as
tqdm create one. Its value can then be later than other memory. `tests/state/named_semaphore.c` failed on the old code.
The expected failure `traced_parent_refuses_python_map.sh` now uses anonymous shared memory.

That refusal stays open. A thread has one tracer, and these other ways to one instant were assessed but not built. Comparing the
memory before and after misses a value that changes back, which would turn a refusal into a wrong answer. Stopping the threads with a
signal fails for those that block it, and interrupts their calls. Write protection by userfaultfd can stop a thread that holds a lock
which `fork(2)` needs.
