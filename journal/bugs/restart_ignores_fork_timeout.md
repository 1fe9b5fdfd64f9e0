# A clone whose restore took over 3 s never restarted

**Found by.** A tester (a model), area `history`. Scripts: `restart_ignores_fork_timeout.sh`.

**Symptom.** It failed with "no host could restart the clone" on an idle pool.

**Cause.** Every round had a timeout of 3 s.

**Fix.** The timeout doubles while rounds fail, up to half of `restart_timeout_seconds` more. Rounds that
add clones to an elastic fork keep 3 s.

**Test.** `RestartSchedulerTest.RestoreTimeoutGrowsWhileRestoresTimeOut`. It was not run on the old code;
the script fails there and passes now.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
