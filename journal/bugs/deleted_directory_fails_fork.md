# An open deleted directory failed the fork late

Found by a tester (a model), area `memory`.

**Symptom.** `ff_check_fork` passed, and `ff_fork` gave `-EAGAIN`.

**Cause.** No host can reopen its path.

**Fix.** It is refused by name, or detached with `FF_FORK_DETACH_DESCRIPTORS`.

**Test.** `test_unsupported_state_is_refused_by_name[deleted_directory]`. It failed on the old code.
