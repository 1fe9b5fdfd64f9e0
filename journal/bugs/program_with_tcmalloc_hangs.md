# A program with tcmalloc hung before `main`

Found by a tester (a model), area `review_shim`.

**Symptom.** `map` waited forever. 0.4.0 failed too.

**Cause.** The first `malloc` calls `read` through libunwind with its lock held. That created the shim, whose check of the sandbox
calls `fork`, whose handler needs that lock.

**Fix.** `read` reaches the shim only once a placeholder exists.

**Test.** `test_allocator_can_read_while_it_initializes`, seen to fail on the old code.

In `fork_at_read_hangs_with_tcmalloc`, a later such `read` waited for the lock of the forking thread. The read end of a pipe now takes no
lock. `test_allocator_can_read_a_pipe_while_another_thread_forks` failed with that exemption removed.
