# A fork hook waited for a thread that Python's map had paused

Found by a tester (a model), area `review_paging`: `child_hook_waits_for_paused_thread.sh` and
`python_map_postpones_socket_timeout.sh`.

**Symptom.** The fork timed out. In a loop of calls, another thread's `SO_RCVTIMEO` never expired.

**Cause.** The child runs its hooks while the parent's other threads are stopped, and each stop restarts a socket's timeout.

**Fix.** An open file no longer causes the stop; see `calling_thread_fork_mixes_descriptor_instants.md`. Both remain for a
parent with shared memory, whose copy would otherwise be of two instants.

**Test.** The first script, with shared memory, as an expected failure.
