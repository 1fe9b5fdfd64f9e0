# A killed clone's claim reported the end of the tasks

Found by a tester (a model), area `core`. It is in 0.4.0 too.

**Symptom.** After a kill, `ff_claim_task` returned 0 in 33 of 600 clones with open tasks, and they ran their code for a complete job until `SIGKILL` arrived.

**Cause.** The daemon sees the end of the namespace's init process before the kernel has killed the other processes, and ended the waiting claims with success.

**Fix.** They get `-ECANCELED`, unless the tasks had ended before. The first version gave `-ESTALE`, which no claim may return, as the promise check reported.

**Test.** `test_killed_clone_never_sees_the_end_of_the_tasks`, seen to fail on the old code.
