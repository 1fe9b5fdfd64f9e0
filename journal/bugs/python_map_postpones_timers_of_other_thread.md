# A loop of Python's map kept another thread's asyncio timer from firing

Found by a tester (a model), area `review_paging`: `python_map_postpones_timers_of_other_thread.sh`.

**Symptom.** With an open input file, the timer never fired while the loop ran.

**Cause.** An attempt of `calling_thread_fork_mixes_descriptor_instants.md` paused such a parent, like one with shared
memory. Each pause restarted
`epoll_wait` with its whole timeout. The kernel does not report the remaining time.

**Fix.** With the flags of Python's `map`, a timed epoll wait fails with `EINTR`, as after `SIGSTOP`. Python and event
loops repeat it with the remaining time. Native code that does not expect that error would see it. Returning 0 would report a
false timeout.

**Test.** `tests/state/paused_event_loop.c`. It failed before the fix.
