# Files that a clone's processes write

`map` collects only standard output. The shim refused other files by interposing `open`, `rename`
and `link`, but only in the clone and its `fork(2)` children: after an `exec`, the shim started
afresh and did not know that it ran in a clone. So `os.system("tool > out.txt")` left a file on each
clone's host, and the job exited with status 0.

| Option | Verdict |
|---|---|
| Tell the shim of each child through the environment | Misses static programs, `env -i`, Go's raw system calls and libc's internal opens. A child also cannot report to the command |
| Landlock, or read-only mounts | The open fails, and programs ignore that: kraken2 does, and so does a script that does not check a child's status |
| fanotify marks on the clone's mounts, and a check for leftover files at its exit | Misses an open that fails because the clone's host lacks the directory, reports only after the whole slice, and a user has 128 groups by default, which 256 clones on a local pool exceed |
| seccomp notifications to a thread of the shim | The thread dies when the clone exits or calls `exec`. The remaining processes then get `ENOSYS`, even for `2>/dev/null`, which loses output in a new way |
| **seccomp notifications to the daemon** | Chosen, as `ff_forbid_file_output`. The daemon outlives every process of the clone, and cancels the commit before the call returns |

Opens for reading never leave the filter. The interposers of `rename` and `link` are gone.

## What is temporary

The old rule allowed any exclusive creation in the temporary directory. Scripts need more: they
reopen the file that `mktemp` made, and fill a directory from `mktemp -d`. Allowing all of `/tmp`
would lose `/tmp/out.sam`. So the daemon remembers the entries that were created as `mkstemp` does
(`O_RDWR | O_EXCL`) or as `mkdtemp` does (mode 0700). `O_EXCL` alone is not enough, because `cp`
creates its destination with it.

## Links

The first version compared paths as text, so that the daemon touched nothing that a guest names. The
promise checker then wrote through a link in a `mktemp -d` directory, through `/proc/self/cwd` and
through `/dev/fd/3`, and all three were lost. The daemon now resolves each path in the clone's
namespaces, with its user ID.

## Background processes

A clone's namespace was killed once the clone had exited and its standard output was closed. So
`(sleep 1; echo x > file) >/dev/null &` was killed before the check could see it, and the job exited with status 0.

| Option | Verdict |
|---|---|
| Fail if any process remains at the exit | Python's resource tracker and other helpers end a moment after their parent |
| Wait without a limit | A forgotten daemon would hang the job without a message |
| **Wait for 10 s, then fail with the process's name** | Chosen. The time does not run while a process has standard output open |

The guard holds a duplicate of the clone's standard output until the filter has no user. The commit
already waits for the end of that pipe, so it needs no second condition.

## Files of an earlier run

Writes to a log file go to the clone's log, so STAR's `Log.final.out` of the previous sample stayed in place.

| Option | Verdict |
|---|---|
| Remove what matches the log patterns when the job starts | `*Log.final.out` also matches other samples' files, and the directory is unknown |
| The shim reports the log files that it sees opened | Misses the programs that a clone starts, as above |
| **The daemon lists them in the member record** | Chosen. One more etcd write for each clone that has such files |

The command renames the files instead of deleting them: the flags of an `open` do not always show whether
a plain run would have kept the contents.

## Shared memory

With `--genomeLoad LoadAndRemove`, STAR calls `shmctl` at its exit, which happens only in the clones. There
the ID named nothing, or an unrelated segment. Removing every attached segment with the parent would break
`LoadAndKeep`. Forwarding `IPC_STAT` would count the snapshot and concurrent jobs, and STAR removes nothing
while it sees other users. So a clone sees one attachment, and only `IPC_RMID` is forwarded. A wrong guess: that
was enough. In 4 of 30 runs the snapshot still had the removed segments attached when the command exited,
so the parent now waits for it.

## Cost of a check

`FNM_EXTMATCH` takes exponential time for a pattern such as `*(*)b`, and the root daemon matched the guest's
patterns with it. Plain `fnmatch` does not backtrack over earlier stars. Path resolution is limited to 1,024
components for the same reason.
