# A full socket pair failed the restore

Found by a tester (a model), area `memory`: `full_socket_pair_fails_fork.sh`.

**Symptom.** `-EAGAIN`.

**Cause.** One large write fits fewer bytes than the parent's writes did.

**Fix.** The send buffer is raised for that write.

**Test.** `tests/state/descriptor_limits.c`. On the old code it failed at an earlier check.
