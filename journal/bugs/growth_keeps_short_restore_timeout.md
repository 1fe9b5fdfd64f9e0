# An elastic fork never grew if a restore took over 3 s

**Found by** a tester (a model), area `review_cluster`, as a lead.

**Symptom.** By reading, the job stayed on its first clones.

**Cause.** The fix of `restart_ignores_fork_timeout` covered only restarts.

**Fix.** Each round that times out adds 3 s, up to 30 s.

**Test.** `GrowthTest.RestoreTimeoutGrowsWhileRestoresTimeOut`. Seen to fail on the old code.
