# Items could not use the executor whose thread had called `map`

Found by a tester (a model), area `clients`.

**Symptom.** A worker of a `ThreadPoolExecutor` calls Python's `map`, as through asyncio's `run_in_executor`, and the items submit to that executor. `map` raises `EDEADLK`.

**Cause.** A clone resets an executor only if none of its threads is alive. The calling thread is alive, so the executor counted on its absent idle workers.

**Fix.** The calling thread does not count, because it runs the items.

**Test.** `test_items_use_the_executor_whose_thread_has_called_map`.
