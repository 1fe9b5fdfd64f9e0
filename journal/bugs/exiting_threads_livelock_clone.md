# A clone hung while hundreds of threads faulted and one exited

Found by a tester (a model), area `operator`: `exiting_threads_livelock_clone.sh`.

**Symptom.** The fault thread spun, and the clone neither ended nor timed out.

**Cause.** glibc discards an exiting thread's stack, and the kernel refuses to fill pages until that event has been read.
It returns all faults before the event, and the pager reads one message at a time in that state. After each it retried
every queued fault, which took so long that the 50 ms timer woke the threads, whose new faults overtook the event again.

**Fix.** The pager tries only one queued fault of a process that has an outstanding event, and wakes none of its threads
while it also has unread messages. Reading on until the event would skip the checks that must precede that read.

**Test.** `tests/state/exiting_threads.c`. It hung on the old code.
