# An item hung in the parent's idle asyncio loop

Found by a tester (a model), area `clients`.

**Symptom.** The parent has an idle asyncio loop, as a library's synchronous wrapper does. An item runs it and awaits a thread, and `map` waits forever.

**Cause.** Threads and signals wake a loop through a socket pair. The parent has that pair too, so the capture detaches it, and a detached descriptor is never ready.

**Fix.** The first `run_forever` in a clone puts a new pair at the same descriptor numbers, since `signal.set_wakeup_fd` can have one of them.
Raising `OSError`, as for other sockets, was rejected: items that only await timers in such a loop have always worked.

**Test.** `test_thread_of_an_item_wakes_the_parents_idle_event_loop`.

A tester (a model) found that an item still hung when it read one of that loop's streams. Their read callbacks now run once, and fail: `test_item_cannot_read_a_stream_of_the_parents_idle_event_loop`.
