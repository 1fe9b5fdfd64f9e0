# Collecting the files of tasks

## Problem

`flockfork map` collected only standard output, so `kraken2 --report` and `STAR --quantMode GeneCounts` could not run.
All tasks write the same path, several run at once on one host, hosts can share a file system, and a run can be
repeated or killed. So each run needs files of its own, which count exactly when its standard output does.

## Options

Only the chosen ones were built. The others were rejected by reasoning, and nothing here was timed.

| Where a run's files are | Result |
|---|---|
| A working directory for each run | Misses absolute paths, and breaks relative paths of inputs |
| overlayfs in the run's mount namespace | Exact semantics, but one overlay for each mount of the host in each task, and the working directory and open directories stay below it |
| A memfd for each file | Renames, links and directories would need a file system written by hand |
| A directory in `TMPDIR` | Stays behind when the worker is killed |
| **A tmpfs from `fsmount` that is never attached** | Chosen. The kernel frees it with its last descriptor. A file has its absolute path inside it, so `/proc/PID/fd` shows the path that the program used, and the guard resolves relative paths without a change |

| Who executes the calls | Result |
|---|---|
| The preloaded shim | Misses static programs, `env -i` and glibc's internal calls, as in `map-file-output.md` |
| The daemon | Root would copy and delete at paths that a guest chooses |
| **The worker, to which the daemon forwards the seccomp notifications** | Chosen. It has the user's privileges. Until a run's first output, the daemon does not ask it |

`stat` and `chdir` are the exception. A notification cannot change the working directory, and an answer to `stat` has to
be written into the guest. `/proc/PID/mem` cannot write to pages of the host image, and `process_vm_writev` as root could hit another
process that has reused the thread ID. The shim therefore turns both calls into an `open`, and a call on its descriptor.
It detects collection with an `access` call that only the filter lets succeed, since a shell would not pass on a late `setenv`.

The files travel inside the task's output. The queue's rule that one run counts then covers them, and the split check
only has to ignore them.

A resident parent does not know whether a job will collect files. The request is therefore a prefix of each task, and a file that is
open at the fork point is always saved in the parent's memory. Its refusal moved from the fork point to the first task.

## Listings

A listing of a host's directory first lacked the run's new entries, so `cat part*` lost data without an error.

| Option | Result |
|---|---|
| Answer `getdents` in the daemon | It writes into the guest, like `stat` |
| A substitute directory of symbolic links | Wrong entry types |
| **The shim's `readdir` appends the private entries** | Chosen. `glob`, `scandir` and `nftw`, which STAR uses for its cleanup, call glibc's internal `readdir` and are rebuilt on the shim's |

The shim marks the directories that it merges with a status flag. `getdents` on an unmarked one fails the job if it would miss an entry.
