# Parents on every host starve a wide fork (open)

Found by a tester (a model), area `review_repairs`: `parents_starve_wide_fork`.

**Symptom.** With `max_fork_count=3` and no fault, a fork of four clones waited 43 and 52 s, and younger equal forks overtook older ones 8
and 14 times. With limited memory, one did so in each of two runs.

**Cause.** Probably the remainder of [standbys_starve_wide_fork](standbys_starve_wide_fork.md): a host counts the forks whose parents it
has, and the queue does not. So the queue grants hosts that then refuse.

**Fix.** None yet. The queue could count the parent's host of a committed fork. It must not count queued parents, which would then wait for
each other.

**Test.** `tests/known_bugs/scripts/parents_starve_wide_fork.sh` exited 1 in two runs, and its control 0.
