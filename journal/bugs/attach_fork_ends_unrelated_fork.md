# `ff_attach_fork` ended an unrelated fork

Found by a tester (a model), area `access`: `attach_fork_ends_unrelated_fork`.

**Symptom.** A sandbox with only the guest socket ended another fork of its user, which was then listed as succeeded without its result.

**Cause.** The call checked only the fork's user.

**Fix.** The fork's record has a new field with the ID of its queue, and the call refuses any other queue.

**Test.** `test_forks_of_a_standalone_queue[unrelated_fork]` in `tests/pool/test_tasks.py`. It failed before the fix.
