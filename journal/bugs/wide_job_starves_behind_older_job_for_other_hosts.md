# A wide job starved behind its user's older job for other hosts

**Found by.** A tester (a model), area `clients`. Scripts:
`wide_job_starves_behind_older_job_for_other_hosts.sh`.

**Symptom.** It stayed queued while 125 small jobs ran.

**Cause.** Only a user's oldest fork counted bypasses.

**Fix.** For holds, the oldest fork of each group with equal hosts, cores and memory counts. Priority
over other users still goes only to a user's oldest fork.

**Test.** `QueuePolicyTest.OlderForkForOtherHostsHidesNoWideFork`. It was not run on the old code; the
script fails there and passes now.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
