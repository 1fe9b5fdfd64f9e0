# A loop of Python's map kept another thread's asyncio timer from firing

Found by a tester (a model), area `review_paging`: `python_map_postpones_timers_of_other_thread.sh`.

**Symptom.** With an open input file, the timer never fired while the loop ran.

**Cause.** An attempt of `calling_thread_fork_mixes_descriptor_instants.md` paused such a parent, like one with shared
memory. Each pause restarted
`epoll_wait` with its whole timeout. The kernel does not report the remaining time.

**Attempt.** The pause made a timed epoll wait fail with `EINTR`, after which Python waits for the remaining time. The script
passed, but native code then saw a new error (`python_map_interrupts_native_epoll_wait.sh`), so that was undone.

**Fix.** An open file no longer causes the pause. It remains for a parent with shared memory, as in
`child_hook_waits_for_paused_thread.md`.

**Test.** `tests/state/named_semaphore.c` checks that an open file causes no tracing.
