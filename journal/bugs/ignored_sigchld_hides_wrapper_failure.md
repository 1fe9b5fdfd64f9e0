# An ignored SIGCHLD hid a wrapper's failure

**Found by** a tester (a model), area `map_data`, with the script `ignored_sigchld_hides_wrapper_failure`.

**How it showed.** A killed wrapper gave status 0 and an incomplete output.

**Cause.** The kernel reaped the child, and `WaitForExit` returned 0 after `ECHILD`.

**Fix.** `ProgramProcess::Start` restores the default action, and a failure of `waitid` is a broken invariant.

**Test.** `test_failure_of_wrapper_is_noticed_with_sigchld_ignored` in `tests/pool/test_map.py`. Seen to fail with
0.4.0.
