# Before Linux 6.15, a parent that ended with `_exit(0)` was listed as failed

**Found by** a model that read the code.

**Symptom.** The same after `execve`, or if the daemon was stopped during `exit(3)`.

**Cause.** The status is gone once the parent is reaped, and only the library's exit handler reported it.

**Fix.** On those kernels the daemon listens to the process events connector, with a socket filter for the parent.
Wrapping `_exit` in the library would miss Python and `execve`. Cost: while a parent has a handle, the kernel builds an
event for each fork and exit of the machine. A daemon outside the initial PID and user namespaces has no connector, and
keeps the earlier behaviour.

**Test.** `test_parent_that_is_reaped_before_its_daemon_runs_has_its_exit_status`, on emulated Linux 6.1. Seen to fail
on the old code.
