# A fork below a further process left the enclosing clone hosts

- Found by: a tester (a model), area `access`.
- Symptom: a program that a process of `ff_start_process` executed put clones on all hosts.
- Cause: the search for the enclosing attempt compared only the PID namespace of the clone's own process.
- Fix: the clone hosts come from `FindOwningAttempt`, which includes further processes. The other callers keep the old
  search, because they use the clone's own process.
- Test: `test_fork_below_a_further_process_stays_within_the_clone_hosts`. I did not run it on the old code.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
