# /proc/self/io failed an ordinary user's fork with EAGAIN

Found by a tester (a model), area `memory`: `unprivileged_proc_file_fails_fork.sh`.

**Symptom.** The message asked for more hosts.

**Cause.** The process is not dumpable while it opens its files, so that file belongs to root.

**Fix.** It is refused by name, or detached. Making the process dumpable earlier would do so while it has the daemon's
capabilities.

**Test.** `test_unsupported_state_is_refused_by_name[private_proc_file]`. I did not see it fail for this reason on the
old code.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
