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
