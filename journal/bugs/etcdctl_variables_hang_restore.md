# `ETCDCTL_ENDPOINTS` made `store init` hang

**Found by.** A tester (a model), area `review_storage`, in the first version of the new start policy.
Scripts: `etcdctl_variables_hang_restore.sh`.

**Symptom.** The documented restore never returned.

**Cause.** etcdctl refuses an option that also has a variable, and the replay retried without a limit.

**Fix.** The variables are removed, and the replay gives up after 5 minutes with etcdctl's error.

**Test.** `run_store_command` in `test_store_restore.py` sets the variable.
`test_init_keeps_the_last_write_of_the_only_surviving_member` failed on that version.
