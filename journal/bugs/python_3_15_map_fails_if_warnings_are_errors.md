# On Python 3.15, `map` failed if warnings were errors

Found by a tester (a model), area `clients`.

**Symptom.** In a parent with a second thread, each call raised `fork(2) failed: No child processes` and left a zombie.

**Cause.** 3.15 raises the warning about a multi-threaded `os.fork` after the fork, so the child's PID was lost.

**Fix.** `map` ignores that one warning for the package's own modules. `warnings.catch_warnings` was rejected, since it is not thread-safe.

**Test.** `test_fork_warning_is_no_error` imitates that `fork` on Debian's 3.11, and was seen to fail on the old code. The tester's script passes on 3.15.1.
