# A takeover or a removal of the outer fork failed a nested one

**Found by** a tester (a model), area `core`. Further script: `removal_of_succeeded_fork_fails_nested_fork`.

**Symptom.** The nested clone lost its page source.

**Cause.** A new coordinator of a killed fork took each clone for unreleased, and wrote it off. A removal killed the
whole namespace, with the snapshot.

**Fix.** A clone whose host has recorded its end counts as released. `remove` refuses a fork with such a clone. Sparing
only the snapshot was tried first, and the nested clone still lost its pages.

**Test.** `test_removal_of_the_outer_fork_is_refused_while_a_nested_clone_runs`; its first version, without the refusal,
was seen to fail on the old code. `ExitedCloneOfAKilledForkKeepsServingItsNestedFork` was not run on it.
