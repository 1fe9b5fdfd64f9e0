# A rejected ff_fork kept the scratch marks

Found by a tester (a model), area `clients` and `memory`: `rejected_fork_keeps_scratch_mark.sh`,
`scratch_mark_survives_fork_with_too_many_clones.sh`.

**Symptom.** The next fork's clones read zeros in live data.

**Cause.** The marks were taken after the argument checks and the lock.

**Fix.** Taking them is the call's first step.

**Test.** `tests/state/scratch_marks.c`. On the old code it failed at an earlier check.
