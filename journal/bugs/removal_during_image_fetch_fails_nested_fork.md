# `remove` failed a nested fork while a killed clone's host fetched the image

Found by a tester (a model), area `rdaemon`.

**Symptom.** `remove` of the outer fork exited 0, its memory server left, and the nested clone failed with `page source lost`.

**Cause.** `remove` saw a nested fork only in the clone's record, which its host writes after [the fetch](remove_of_outer_fork_fails_nested_clones.md). After 5 s, `remove` took that host for one that is cut off.

**Fix.** `remove` then asks the hosts of the clones whose end is not recorded, and refuses if one keeps a clone for a nested fork.

**Cost.** If a clone's host does not answer, `remove` takes up to 1 s longer. It then succeeds, as before.

**Test.** `test_removal_is_refused_while_a_killed_clones_host_fetches_the_image`, seen to fail on the old code.
