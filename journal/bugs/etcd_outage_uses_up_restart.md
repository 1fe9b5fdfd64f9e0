# An attempt that never ran counted against `max_attempts`

**Found by** a tester (a model), area `core`.

**Symptom.** After a loss of quorum for 4 s, a restarting clone failed on a healthy host.

**Cause.** The assignment took effect after the coordinator had given up on it and replaced the reservation, so the
release found no process.

**Fix.** An attempt whose release the host refuses is not counted. Repeating the assignment until its outcome is known
would not suffice, because the reservation also expires.

**Test.** `AttemptThatHasNeverRunIsNotCounted`. Seen to fail on the old code.

**Cost.** The attempt still uses up its number, so the tester's script, which expects number 2, passes only with `>= 2`.
Reusing the number is unsafe: a delayed release could then start a second process under it.
