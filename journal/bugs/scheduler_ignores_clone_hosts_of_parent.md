# Scheduler ignores clone hosts of parent

Found by a tester (a model), area `jobs`.

**Symptom.** The scheduler does not know the --clone-hosts of `serve --detach`. It starts controllers on other hosts, and without room. While that host is drained, eight such jobs block all further jobs of the user, also those with a high priority for the idle rest of the pool.

**Cause.** By reading, in `map/detached/submission.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/scheduler_ignores_clone_hosts_of_parent.sh`, an expected failure.
