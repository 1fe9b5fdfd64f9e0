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
first version's restore took 2.6 to 4.4 ms for a single-threaded C program of 10 MiB to 40 GiB, 3.7 ms for Python
with NumPy, and 20 to 24 ms with 64 threads.

## CPU time

A restore with its startup pages was put at 25 ms of CPU time. A profile of 32 local clones on 16 cores
(`perf record`, by thread name) gave the restore 7.2 ms, with the namespace's init and its teardown. Most of the
rest was the page store clearing fresh huge pages. Half of the tracer's share was polling: `waitid` takes the
machine's task list lock, and so slowed every other restore too.

| Change | Before | After |
|---|---|---|
| Blocking waits, threads attached by `CLONE_PTRACE`, and 2 programs in place of 5 for the userfaultfds (not timed apart): CPU ms of tracer + clone | 4.8 + 3.0, 4.2 + 2.7, 4.1 + 2.8 | 2.3 + 2.7, 2.4 + 2.6, 2.1 + 2.3 |
| Tracer and clone on one core during each exchange: restore of a lone clone, median ms | 6.4, 6.4, 7.1 | 5.1, 5.1, 5.0 |
| The same with 4 clones and their daemons on 4 cores | 18.7, 17.1, 16.9 | 17.5, 15.7, 18.9 |
| `SCHED_FIFO` for tracer and clone, on 2 cores with 2 busy loops (`experiments/real_time_restore`) | 8.7, 10.4 | 10.2, 11.6 |

On a quiet 32-core machine, all changes together took `capture_benchmark`'s restore from 3.0, 3.1 and 3.0 ms to 2.8, 2.2 and
2.3 ms. With 64 threads it went from 10.9, 10.2 and 11.0 ms to 9.0, 9.2 and 8.3 ms, and on 2 cores from 11.8, 11.0 and 12.6 ms
to 7.8, 6.3 and 7.7 ms. Part of that is the benchmark's pager, which now installs the resume pages first, as a pool does.

Wrong guess: that a busy host delays each of the twenty exchanges by a time slice, which real-time priority would
remove. It gained nothing, so it was rejected.

A blocking wait has no timeout, so the caller kills the clone at the deadline. A wait for the leader alone would
never end then, because its exit is reported only after the other threads have been reaped.

Of the remaining 5.1 ms, creating the process takes 0.7, the mappings, userfaultfds and splice helper 2.1, attaching
the pager 0.7, and no other step more than 0.3.

## Review

Reading the restore against what `fork(2)` keeps found lost `membarrier` registrations, AMX permission, `PR_SET_MDWE`,
`PR_SET_THP_DISABLE` and pipe packet mode, and a `/proc/self/exe` that ran the clone's init. All are fixed. No machine
here has AMX, so that call has never run. `membarrier` must be registered before anything shares the address space,
or each call waits for an RCU grace period.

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
