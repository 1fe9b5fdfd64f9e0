# FUTEX_WAKE_OP fails on an unfetched page

Found by a tester (a model), area `memory`: `futex_wake_op_fails_on_unfetched_page.sh`.

**Symptom.** `EFAULT` in a clone.

**Cause.** The kernel does not wait for userfaultfd in that call.

**Attempt.** Nothing was built. Its address is unknown at the capture, so only a seccomp supervisor could fetch the page
first.

**Test.** None.
