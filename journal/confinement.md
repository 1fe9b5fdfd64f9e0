# Confinement that a clone would escape

A clone starts from its host's daemon, so it inherits none of the parent's sandbox. Each kind is
detected, and either [rebuilt](containers.md) or refused.

## Mounts

| Option | Verdict |
|---|---|
| Treat any mount namespace other than the daemon's as a sandbox | Would include every unprivileged clone that forks, and local pools with disk limits. |
| **Compare the mount tables** | Chosen. A mount that neither the daemon nor PID 1 has counts, and so does the absence of one that both have. A clone's own `/proc` is ignored. |

Such a parent was first refused, because the sources of its mounts need not exist on another host.

## Landlock

No interface shows a thread's domain. For the calling thread, the snapshot process adds 16 layers,
the kernel's limit, which fails if it inherited one. That test first ran only with `no_new_privs`,
and missed a domain that a privileged launcher had entered. It now always runs, after the pause.

It cannot run on another thread, because it is irreversible. At first such a thread called `kcmp` on
the snapshot process, which Landlock denies across domains. The credential checks of ptrace give the
same `EPERM`, so that test was skipped for a process that is not dumpable, and also without
`no_new_privs`, to save two wake-ups per thread. Both gaps let a confined thread's clone run unconfined.

Now every thread makes the test in its one pass through the query trampoline. It calls `kcmp` on an
exited child of the calling thread, and success proves that it has no further domain. After any
failure it starts a `vfork` child that adds the 16 layers, which is exact whatever the credentials.

The guest's code reports that result, as it does the securebits. A thread that lies gains only what the
calling thread has, whose memory it shares anyway. So the kernel's own answer is obtained for the
calling thread, and for the securebits of each thread whose credentials differ from the caller's.
