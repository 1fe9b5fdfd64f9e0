# FUTEX_WAKE_OP fails on an unfetched page

Found by a tester (a model), area `memory`: `futex_wake_op_fails_on_unfetched_page.sh`.

**Symptom.** `EFAULT` in a clone.

**Cause.** The kernel does not wait for userfaultfd in that call.

**First attempt.** Nothing was built. Its address is unknown at the capture, so only a seccomp supervisor could fetch the page
first.

**Fix.** glibc's only interface to these operations is `syscall`. `libflockfork` exports one that, after `EFAULT`,
populates the page and repeats the call. A supervisor was rejected: a process can have one seccomp listener, which
`map` uses. A program that finds the C library's function first, or has inline assembly, still gets `EFAULT`.

**Test.** `test_futex_operation_waits_for_its_page`. It failed on the old code.
