# A clone stayed `running` after seccomp had killed its only thread

Found by a tester (a model), area `core`.

**Symptom.** A clone's only thread ended by `SECCOMP_RET_KILL` or `syscall(SYS_exit)`. The clone neither failed nor restarted, and `ff_join_clones` waited.

**Cause.** The leader thread waited for a thread-specific destructor of the thread that forked. Neither exit runs it.

**Fix.** That thread holds a robust mutex, and the leader waits on its futex word. If the kernel sets `FUTEX_OWNER_DIED` and the destructor has not run,
the leader waits until it is the last thread, and exits with status 1. A remaining thread that calls `exit` still determines the status.
Polling was rejected, because the pager relies on an idle leader.

**Limit.** Only the thread that forked is watched. Its real status is unknown, so `syscall(SYS_exit, 0)` fails the clone too.

**Open.** The first attempt always locked the mutex. glibc then writes to the robust mutex that the thread has locked last, so `ff_fork` hung in
`test_stalled_file_server_fails_the_fork[stalled_mutex]`. The lock is now skipped unless the thread's robust list is empty. A thread that holds a robust
mutex at the fork therefore still has the bug: `killed_owner_of_robust_mutex_leaves_clone_running` is an expected failure.

**Test.** `tests/state/thread_exit_without_cleanup.c` failed on the old code.

**Cost.** `ff_fork` calls `get_robust_list`, on which a seccomp filter must not kill. The restorer populates the mutex's page, as for any robust mutex. The time was not measured.

**Regression** (`python_map_deadlock_is_not_detected`, found by a tester (a model), area `rstore`, and by `test_wait_for_an_absent_thread_fails`). The deadlock detector of
Python's `map` took the leader's shared futex for a wait that another process could end. It now skips the leader.
