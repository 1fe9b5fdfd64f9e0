# Confinement that a clone would escape

A clone starts from its host's daemon, so it inherits none of the parent's sandbox. Each kind is
detected and refused.

## Mounts

| Option | Verdict |
|---|---|
| Recreate the parent's mounts | Not built: their sources need not exist on another host. |
| Refuse any mount namespace other than the daemon's | Would refuse every unprivileged clone that forks, and local pools with disk limits. |
| **Compare the mount tables** | Chosen. A mount that neither the daemon nor PID 1 has is refused, and so is the absence of one that both have. A clone's own `/proc` is ignored. A process with `CAP_SYS_ADMIN` could undo the restriction, and is exempt. |

## Landlock

No interface shows a thread's domain. For the calling thread, the snapshot process adds 16 layers,
the kernel's limit, which fails if it inherited one. That test first ran only with `no_new_privs`,
and missed a domain that a privileged launcher had entered. It now always runs, after the pause.

It cannot run on another thread, because it is irreversible. Instead such a thread calls `kcmp` on
the snapshot process, which Landlock denies across domains. The credential checks of ptrace give the
same `EPERM`, so the test is skipped where they would fail, as in a process that is not dumpable.
It is also skipped without `no_new_privs`, to spare ordinary processes two more wake-ups per thread.
Forking a probe from each thread would close both gaps, and was not built. A thread in that gap shares
its memory with an unrestricted caller, so its rules were no boundary in the parent either.
