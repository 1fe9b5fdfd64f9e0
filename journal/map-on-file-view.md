# `map` on the file view

Tasks had their host's files. So the shim logged each call, a tracer followed programs without it, the command compared
checksums, and the worker emulated a writable file system. With the [file view](../docs/files.md), the change deleted 3,152
lines of `src` and `cmake`, and added 754. The shim's share is 1,238 and 102.

| Question | Option | Outcome |
|---|---|---|
| A task's deletions | The shim, by birth times | Deleted. A directory that an overlay has copied up looks new, and static programs were missed |
| | The overlay's whiteouts | Not built. A rename leaves one too, a tree only one, and a shared mount without an overlay none |
| | The guard records `unlink` and `rmdir` | Chosen. It also ends the task's file log |
| Its outputs | The paths that the guard has seen | Not built. A path that it names differently would be lost silently |
| | Every file of the upper layers, except unchanged copies | Chosen. The daemon opens them with the user's credentials, and passes descriptors |

## What went wrong

- The guard refused a fixed temporary name when a second task found it. With an overlay for each task, none finds it, and the
  file was lost silently. A reused name is now refused if a file remains below it.
- Tests used FIFOs to signal out of a collecting task. Those are private now, so they use `/run`.
- The emulation ignored permissions, and one test wrote where a plain run cannot.

## What was given up

- A file on a shared file system that changes during a job is no longer noticed.
- `serve` sees the files of a helper without the shim only in its arguments. The `execve` interposers stay for that.
- A job with merged or collected files reads writable network file systems through the parent's host. Its cost was not measured.
