# New forks took the hosts that a restart waited for

**Found by.** A tester (a model), area `clients` and `cluster`. Scripts:
`new_fork_takes_host_before_waiting_restart.sh`, `new_forks_starve_restart.sh`.

**Symptom.** A lost clone failed with "no host could restart the clone".

**Cause.** A restart had no queue entry, so new forks asked the hosts directly.

**Fix.** After a round without capacity, the coordinator keeps an entry that asks for no grant. New forks
then pass through the evaluator, which holds hosts for restarts.

**Test.** `test_new_fork_does_not_take_the_host_that_a_restart_waits_for`. It failed with 0.4.0's
programs.
