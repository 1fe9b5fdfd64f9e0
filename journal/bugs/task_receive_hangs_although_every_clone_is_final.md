# A receive waited for a clone that had committed

Found by a tester (a model), area `clients`: `task_receive_hangs_although_every_clone_is_final`.

**Symptom.** No `-EHOSTDOWN` came, although tasks remained and every clone was final.

**Cause.** The fork was checked only while no worker was connected.

**Fix.** It is also checked once no worker has held or awaited a task for 3 s.

**Test.** `test_final_clone_that_stays_connected_does_not_block_the_parent` in `tests/pool/test_tasks.py`. It failed on 0.4.0.
