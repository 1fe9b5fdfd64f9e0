# A rename outside a sandbox gave a restarted clone more access

Found by a tester (a model), area `access`: `renamed_directory_widens_sandbox.sh`.

**Symptom.** It read a covered file, or wrote to a new directory.

**Cause.** No directory was identified below a mount that is read-only for the guest, and no source for a writable bind
at its own path.

**Fix.** Both are identified now. The clone does not start, or gets a placeholder.

**Test.** `test_rename_outside_a_read_only_sandbox_adds_no_access`. I did not run it on the old code, on which the
script fails.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
