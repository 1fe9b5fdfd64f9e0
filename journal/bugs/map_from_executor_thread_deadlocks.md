# Map from executor thread deadlocks

Found by a tester (a model), area `clients`.

**Symptom.** A worker of a ThreadPoolExecutor calls Python's map, here through asyncio's run_in_executor, and the items use that executor. The calling thread is alive in the clone, so the executor is not reset, counts on its absent idle workers, and map raises EDEADLK.

**Cause.** By reading, in `_absent_workers.py`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/map_from_executor_thread_deadlocks.sh`, an expected failure.
