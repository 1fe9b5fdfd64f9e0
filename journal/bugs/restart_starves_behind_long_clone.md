# A restart waited for the wrong host

**Found by.** A tester (a model), area `review_cluster`, in an earlier fix of this release. Scripts:
`restart_starves_behind_long_clone.sh`.

**Symptom.** It failed at its timeout while new forks kept another host busy.

**Cause.** It held only the least loaded host, where a long clone ran.

**Fix.** While too few hosts have room, it holds all usable ones.

**Test.** `QueuePolicyTest.SmallClonesDoNotTakeTheCoresThatARestartWaitsFor`, now on two hosts. It was
not run on that version; the script fails there and passes now.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
