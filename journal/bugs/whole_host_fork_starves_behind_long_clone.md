# An overdue fork was bypassed without limit

**Found by.** A tester (a model), area `history`. Scripts:
`whole_host_fork_starves_behind_long_clone.sh`.

**Symptom.** It waited for one host with a long clone, while younger forks kept the other hosts busy.

**Cause.** It held only the `min_clone_count` hosts with the most free cores.

**Fix.** An overdue fork holds all usable hosts, within the limits of `HoldTimer`.

**Test.** `QueuePolicyTest.OverdueForkIsNotBypassedOnAHostThatItDoesNotPrefer`. It was not run on the old
code; the script fails there and passes now.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
