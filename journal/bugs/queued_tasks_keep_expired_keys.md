# Queued tasks keep expired keys

Found by a tester (a model), area `storage`.

**Symptom.** A task keeps the keys with which it was queued. If it waits for longer than they last, an attached job with credential_process fails with ExpiredToken, although newer keys are available.

**Cause.** The keys are part of a task's input, which is fixed once the daemon has it, and the server's refusal was final.

**Fix.** A task that fails after the keys have been renewed is queued again with the new ones, as urgent and up to three times. This needs no knowledge of the error.

**Cost.** A task that crashes everywhere can get further attempts if a renewal falls into its run.

**Test.** `test_task_with_expired_keys_runs_again_with_new_ones`.
