# A stopped writer holds the GIL

Found by a tester (a model), area `rmemory`, in the second fix of `child_exit_during_python_map_shortens_write.md`.

**How it showed.** With shared memory and a thread that alternates pipe writes and Python code, 7 of 124 calls of Python's `map` stalled
all threads of the parent for 5 s.

**Cause.** `StopBlockedTransfers` saw the thread in a write, and stopped it later, when it had taken the GIL. The calling thread's waits for
the GIL last 5 ms each, so they did not count as a sleeping fork handler, and the thread resumed only at the time limit.

**Fix.** After the stop, a thread that is no longer in a transfer is detached at once. The cost is another look at procfs for each stopped thread.
Short waits still do not count: beside any busy Python thread they would resume blocked writers early, whose writes a signal can then shorten.
So native code that blocks in a write without releasing the GIL can, by the code, still cause that delay.

**Test.** `tests/state/finished_transfer_in_parent.c` failed in 9 of 10 runs on the old code.
