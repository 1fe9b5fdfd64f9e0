# `remove` took the pages of a nested fork whose parent had committed

**Found by** a tester (a model), area `records`.

**Symptom.** A clone forked, committed and kept running. `remove` of the succeeded fork exited 0, and the nested clone failed.

**Cause.** A kill spared snapshots only after the clone's exit.

**Fix.** It also spares them after its commit, so `remove` is refused as documented.

**Test.** `test_removal_of_the_outer_fork_is_refused_while_a_nested_clone_runs`, whose new case was seen to fail on the old code.
