# Identifying a guest, and learning how it ended

## The caller

The daemon used the PID from `SO_PEERCRED`. `stale_connection.c` keeps a connection open past its process's exit and
gives the PID to a parent; in 0.3.0 the old connection, of another user, received that parent's message.
`reused_parent_pid.c` showed that the PID in the fork's record was trusted likewise for the same user.

Comparing the connection's user with the fork's owner was rejected: a root clone may call `setuid` and then commit.
The daemon now holds a pidfd of the caller, and checks after each lookup by PID that the process still runs.
`SO_PEERPIDFD` needs Linux 6.5. Before that, the PID can be reused between `connect` and `accept`, so the new process
must also belong to the connection's user. The record has the parent's boot ID and start time.

A request must arrive within 10 s. The daemon then shuts down its read side and sends no reply, so a guest that was
only stopped sees an undelivered request and repeats it.

## The parent's exit status

Before Linux 6.15, only a zombie's `stat` file has the status of another process's child. An unknown status counted
as 0. On Debian's 6.1, a killed parent that was reaped while its daemon was stopped was recorded as succeeded.

| Option | Verdict |
|---|---|
| Unknown counts as failed | Necessary, but alone it fails a parent that returns from `main` with an open handle whenever its shell reaps it first |
| Trace the parent, always or from its exit handler | Not built. Exact, but excludes debuggers and LeakSanitizer, which traces its own process at exit |
| The process connector | Not built. It reports every process of the machine |
| The library reports the argument of `exit(3)`, and the kernel's status takes precedence | Chosen |

The report runs after all other exit handlers and destructors, since any of them can crash. `_exit(0)` with an open
handle stays unknown on old kernels.

0.5.0 closes both gaps: see `bugs/reused_pid_acts_as_member.md` and `bugs/parent_exit_status_is_unknown.md`.
