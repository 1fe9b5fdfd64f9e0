# Restore: rebuilding a process in a few milliseconds

Restore is on the path of start latency. A Python parent needs several hundred system calls, made
from inside an address space that is being replaced.

| Option | Verdict |
|---|---|
| Inject each call with ptrace | Not built. Each call costs two stops of about 25 µs, so 500 calls cost 25 ms. |
| A restorer program that interprets the descriptor | Not built. All the logic would be in code without a C library, and would still need ptrace to unmap itself. |
| **An interpreter of system call lists** | Chosen. It has 23 instructions, the logic stays in the daemon, and a list costs one stop. |

The daemon predicts descriptor numbers, since the kernel assigns the lowest free one, so no call
depends on the result of another. Paths are opened by the clone after it has assumed the guest's
identity, and the daemon then checks the opened file through `pidfd_getfd`.

Threads stay in a ptrace stop until the release. A group stop would need no tracer thread, but any
process of the same user could end it with `SIGCONT` and run an unlisted clone.

On a loaded 32-core virtual machine the namespaces take 0.9 to 1.2 ms, at reservation time. The
restore takes 2.6 to 4.4 ms for a single-threaded C program of 10 MiB to 40 GiB, 3.7 ms for Python
with NumPy, and 20 to 24 ms with 64 threads.

## Files that the host lacks

| Option | Verdict |
|---|---|
| Copy into a memfd before the start | Used for writable shared memory only. bowtie2 holds gigabytes of index open that it never reads again. |
| A pipe | Not built: it has no size and cannot seek. |
| **A detached FUSE mount** | Chosen. Pages are fetched when they are read, and `mmap` works. |

A process that waits for a FUSE reply ignores `SIGKILL` until `/dev/fuse` is closed, while the former keeper
process (`keeper.md`) held the daemon's descriptor table open until the clones are dead. To rule out that deadlock, the
serving thread has a descriptor table of its own.

## Files that change

Copying every mapped file would cost a second for a mapped 3 GB database. A kept read lease would
give true copy-on-write, but makes the parent's own non-blocking `open` for writing fail. So a lease
is only probed, to learn whether anyone has the file open for writing. Such files are copied in the
pause, small ones after it, and the rest are checked by their timestamps after each read.

## Landlock

No interface reports a Landlock domain, and a confined guest could lie. The kernel limits a domain to
16 layers, so the daemon injects 16 calls of `landlock_restrict_self` into the snapshot, and an
inherited layer makes the last fail. Only guests with `no_new_privs` pay for it, outside the pause.
