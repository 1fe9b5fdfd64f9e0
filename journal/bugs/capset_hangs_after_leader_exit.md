# `capset` hangs after the leader's exit

Found by a tester (a model), area `rmemory`, in the fix of `leader_thread_keeps_capabilities.md`.

**How it showed.** Under a seccomp filter that denies `unshare`, and after the thread that called `ff_fork` had exited, `capset` in a clone's
main thread never returned.

**Cause.** The leader uses `unshare` to learn whether it is the last thread, and exits if that is denied. `CopyCapabilitiesToLeader` still waited for it.

**Fix.** The exiting leader makes the request count negative and wakes the main thread, which waits only while the count is positive. It costs
one `futex` call.

**Test.** `tests/state/capset_after_leader_exit.c` failed on the old code.
