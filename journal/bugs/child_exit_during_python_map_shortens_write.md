# A child's exit during Python's map shortened another thread's write

Found by a tester (a model), area `review_paging`: `child_exit_during_python_map_shortens_write.sh`.

**Symptom.** A blocked `write` returned a partial count.

**Cause.** The daemon traces the calling thread until it enters `fork(2)`. The kernel queues even an ignored signal for a
traced thread, and wakes another thread while that one is in a system call stop.

**Fix.** Tracing had been extended to every threaded parent, which is undone. The bug remains for a parent that must be
paused, as one with shared memory must.

**Tests.** `tests/state/named_semaphore.c`, which failed with the wider tracing, and the script, with shared memory, as an
expected failure.

One fix is left to try: attach to the other threads too, and continue a transfer at each of their signal stops.
