# A brief fill or a user's quota truncated a task's file

Found by a model that read [the earlier fix](full_disk_truncates_task_file.md), and then shown by a script.

**Symptom.** The disk of `data_directory` was full between two samples. A task ignored the result of its write, and the job succeeded with a short file.

**Cause.** The daemon knew only the free space. That shows neither a brief fill nor a user's quota.

**Fix.** `FailedWriteCounter` attaches two inherited perf events on `raw_syscalls:sys_exit` to the init process of each clone or task that has private writes. The kernel counts the calls on files that return `ENOSPC` or
`EDQUOT`, and the attempt fails at its next commit or exit. The script's write got only a short count, so the shim also writes the rest of a task's short `write`, `pwrite` or `writev` to a regular file.

A file system for each task was rejected: the task can fill that as briefly.

**Test.** `tests/files/test_failed_writes.py`. Both tests failed on the old code, where a sample can also catch the fill. A user's quota is untested, since the test machine's kernel has no format for it.

**Cost.** Measured with a loop of `getppid` on the test machine, which takes 206 ns without the tracepoint:

| Subject | Cost |
|---|---|
| Any system call of the machine, until 30 to 60 s after its last such process | 100 ns |
| A system call of a clone, with one event of the two | 260 ns |
| The first such process after that idle time | 29 ms |
| Each further process | 0.3 ms for each event |

The count does not name the file system. So an attempt also fails after such an error on a shared one or `/dev/full`: always for a call on a path, and for a call on a descriptor if the process has private files.
That regression is open (`handled_enospc_fails_job.sh`, from a reviewer, a model), and the wrong answer was worse. A sample of the event has the descriptor's number, but that can be closed before the daemon reads it.
Ignoring the count while the disk has room would bring back the brief fill and the quota. A probe on the overlay's own write function would name the file system, but needs kprobes with a filter or BPF, and was not built.
The same reviewer showed that programs probe for room with `fallocate`, which is therefore not counted.

**Open.** Only samples show a short count that is never followed by another write, in a process without the shim (`raw_short_write_truncates_task_file.sh`), and the results of io_uring. A filter cannot compare a result with an
argument. A kernel without the tracepoint has only the samples too, and the daemon logs that.

**Fixes that are left, and were not tried.** `flockfork-trace` could write the rest for a task's static helper, and the shim for a call through `syscall`; neither reaches a clone outside `map`, or io_uring.
A BPF program on the exit of the overlay's write function could compare the count with the request, for all of them. It would also end `handled_enospc_fails_job.sh`, but needs BTF and a loader in the daemon.
Another design keeps private files on a preallocated volume for each attempt, whose free space no other process changes.
