# Files that change after the fork

`fork(2)` does not freeze a mapped or open file, and copying a 3 GB index would add seconds to the
pause. So a large file is read on demand and checked after each read. The first version checked only
the size and the timestamps, and documented three exceptions. Those were violations of P1:
`tests/state/mapped_writers.c` made a clone commit a post-fork byte in four configurations.

| Write | Why it was missed | Now |
|---|---|---|
| Through a mapping that exists at the fork, of an open file above 64 MiB | A dirty page takes no fault. The copy had a size limit. | Copied at any size, or refused |
| Through a new mapping on tmpfs | A read fault maps the page writable, and tmpfs has no `page_mkwrite`. | inotify and a lease probe |
| Through a mapping that exists at the fork, on overlayfs | Once the descriptor is closed, the mapping holds only the underlying file, so the lease is granted. Found while reasoning about the lease, then reproduced. | Writeback before the pause |
| By another NFS client | `fstat` answers from the attribute cache. | `AT_STATX_FORCE_SYNC`. Not tested: the test kernel has no NFS |
| Any, where the lease fails for a reason other than a writer | The error was read as "no writer". | Copied, unless the file system is immutable or remote. Not tested |

## Options for tmpfs

| Option | Verdict |
|---|---|
| Copy every file | Correct, but an index in `/dev/shm` is a common case. Used below 4 MiB, because a user has 128 inotify instances. |
| Hold a read lease | Not built. Writers block for up to 45 s if the daemon is paused, and nonblocking opens fail. |
| Probe the lease after every read | Misses a writer that opens, writes and closes between two probes. |
| **inotify, and a probe after each `IN_OPEN`** | Chosen. `IN_OPEN` precedes any write, and `IN_CLOSE_WRITE` is queued before the writer stops counting, so the probe or the next events show every writer. A check without events costs one `read`. |

The price is a false alarm when a process opens the file for writing and writes nothing.

## Remote file systems

The first rule trusted a list of network file systems to leave the timestamps to their server. The
sources of Linux 6.1 do not support that:

| File system | What the source shows |
|---|---|
| NFS | `nfs_getattr` writes back dirty pages and obeys `AT_STATX_FORCE_SYNC`, so this host's writers are seen. A writer with a mapping on the server is not, and the test for a recent change compares two machines' clocks. |
| SMB | `cifs_getattr` waits for writeback but starts none, and asks nobody while it holds an oplock. |
| FUSE | `fuse_getattr` writes nothing back, and the server may return any timestamps. |
| 9p | With `cache=loose`, `v9fs_vfs_getattr_dotl` ignores the flag. It grants no leases. |
| Ceph | It grants no leases, so a writer that already has a dirty page is invisible. |

`tests/state/remote_files.c` reproduces the FUSE case: the clone failed its check of the mapped bytes.
The list now names the local file systems, and a mapping of any other is copied during the pause.
`trust_file_timestamps` restores the check, because the copy of a 3 GB index costs a pause of seconds
and 3 GB in the daemon. Open files keep the check: a 100 GB input cannot be copied, and a descriptor
sees later writes after `fork(2)` too. NFS itself has not been run; the test kernel lacks it.

A server that stops answering blocked the capture with the parent paused, or a thread that serves
pages. Once the server has read a request, not even `SIGKILL` ends the wait. Aborting the connection
would destroy the user's mount, so each such access runs on a thread that can be abandoned.
