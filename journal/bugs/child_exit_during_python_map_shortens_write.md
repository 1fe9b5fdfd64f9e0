# A child's exit during Python's map shortened another thread's write

Found by a tester (a model), area `review_paging`: `child_exit_during_python_map_shortens_write.sh`.

**Symptom.** A blocked `write` returned a partial count.

**Cause.** The daemon traces the calling thread until it enters `fork(2)`. The kernel queues even an ignored signal for a
traced thread, and wakes another thread while that one is in a system call stop.

**Fix.** Tracing had been extended to every threaded parent, which is undone.

**Second fix**, for a parent that must be paused. Threads that are blocked in a transfer on a pipe or socket are stopped before the
calling thread is, so no signal selects them. They resume early if a fork handler sleeps for 0.1 s or takes an eighth of the timeout,
since it may wait for them. That delay is the cost. With a `SIGCHLD` every 2 ms, 4 of 60 calls shortened the write before, and none after.

**Tests.** `tests/state/named_semaphore.c`, which failed with the wider tracing, and `tests/state/ignored_signal_in_parent.c`,
which failed before the second fix.

**Open.** A transfer is still exposed if it starts during the fork handlers, outlasts that limit or uses a named FIFO
(`ignored_signal_shortens_write_during_fork_hook.sh`), and while the threads are being attached or detached. Continuing transfers at
signal stops was not built: the woken thread has no such stop if another one dequeues the signal first.
