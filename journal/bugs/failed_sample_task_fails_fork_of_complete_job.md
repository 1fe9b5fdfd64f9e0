# A complete job was listed as failed

Found by a developer (a model), by reading the code.

**Symptom.** For a program that rejects the renamed duplicates of the split check, `map` exited 0 and `flockfork wait` 1.

**Cause.** The check goes on after such a task, but the queue failed each fork that had a cancelled task.

**Fix.** An owner that confirms its outputs, as only `map` does, has accepted their cancellations.

**Test.** `test_failure_on_the_duplicates_of_the_sample_does_not_fail_the_fork`, seen to fail on the old code.
