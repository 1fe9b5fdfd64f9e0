# A join missed a clone that had been added

Found by a tester (a model), area `followup_core`. Scripts: `elastic_join_returns_while_added_clone_runs`.

**Symptom.** `ff_join_clones` returned while clone 2 ran.

**Cause.** A direct read showed clone 1 as final before the watch had delivered the longer list.

**Fix.** The join of an elastic fork accepts only a view of one revision.

**Test.** `JoinWaitsForAnAddedCloneThatTheViewLacks`. It fails with the fix disabled (seen).
