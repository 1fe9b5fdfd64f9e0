# A stopped daemon kept the parent paused

Found by a model that read the code.

**Symptom.** After SIGSTOP to the daemon during a capture, no thread of the parent ran and `ff_fork` ignored its
timeout.

**Cause.** Only a tracer can end a ptrace stop, and it was a thread of the daemon. The guest's agent had no timeout.

**Fix.** The tracer is a child process that shares the daemon's memory and descriptors, and resumes the threads a second
after the deadline. The agent gives up after two. A timer that sends SIGCONT was rejected, because it overrides the
operator. The cost is one process for each capture. The parent still waits if that process is stopped too, as by a
cgroup freeze, or needs a lock that a stopped thread holds.

**Test.** `test_parent_continues_while_its_daemon_is_stopped`. It failed on the old code.

**The lock was not hypothetical.** That test once timed out on a loaded machine. Ten pools on three cores with six busy loops repeated it in 1 of 137 runs: the tracer
process waited in `malloc` for an arena that a stopped thread of the daemon had locked. glibc shares arenas once there are eight threads for each core.

| Option | Verdict |
|---|---|
| A tracer that takes no shared lock | `free` locks the arena of the block's owner, and a capture allocates throughout |
| Detach the tracees from a signal handler | Each belongs to the thread that attached it, and the capture would continue without its pause |
| A watchdog thread | Its own exit calls `free` |
| A timer in the tracer process, which exits if the daemon is stopped at two ticks after the deadline | Chosen. It costs four system calls for each capture. The daemon aborts when it continues, because the tracer may have held another lock |

`OverdueTracerExitsOnlyWhileTheDaemonIsStopped` tests it.
