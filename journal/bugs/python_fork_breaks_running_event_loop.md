# A clone's asyncio loops ended with `RuntimeError`

Found by a tester (a model), area `clients`: `python_fork_breaks_running_event_loop`.

**Symptom.** In a clone of `flockfork.fork`, each running loop raised "no running event loop".

**Cause.** Before Python 3.12, `_asyncio` stores the process ID with each thread's running loop.

**Fix.** The clone writes its own ID into those records. Other threads run as soon as the clone starts, so the fork call keeps the GIL if a
loop is running, and the update is a chain of C iterators, between which no thread switch occurs. A hook in Python came too late for that
reason, and a large switch interval does not affect threads that already wait. The cost is that such a parent's other threads run only
briefly during the call. A loop that starts during the call is updated too, but can run first.

**Test.** `test_event_loops_of_all_threads_continue_in_clones` in `tests/pool/test_python_package.py`. It failed on the old code.
