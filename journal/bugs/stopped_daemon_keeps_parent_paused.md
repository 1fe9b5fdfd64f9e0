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
