# The file view

A clone had its parent's memory and its host's files. [docs/files.md](../docs/files.md) describes the result; this page has the options.

## Mounts

They are on the path of every task, so they were timed first, with `experiments/view-mounts/time_overlays.c`. Milliseconds to mount and to unmount, on
a loaded 32-vCPU machine with Linux 7.3:

| Upper layer | One overlay | With 16 binds | Eight overlays |
|---|---|---|---|
| ext4 | 0.50, 9.65 | | |
| ext4, `volatile` | 0.47, 1.16 | 0.54, 1.50 | 2.56, 9.40 |
| tmpfs | 0.21, 1.44 | 0.33, 1.33 | 1.20, 8.42 |

- **Chosen: one volatile overlay over one FUSE tree that spans all served mounts,** with binds for the flags of each. An overlay for each mount alone exceeds the
  budget of 2 ms.
- **Chosen: the upper layer on disk.** tmpfs saves 0.3 ms, but a clone's temporary files would count as its memory. It remains the fallback.
- A task's shared local mounts get overlays of their own. Network mounts are served to it instead, because overlayfs accesses its lower layer as the mounter,
  whom the server squashes.

## Blocks

- **Chosen: gRPC, a tree of holders, and a cache on disk that is keyed by user and digest.** The page transport and the page cache were the first plan. Both
  assume an image whose size is fixed at the fork, whereas files appear one at a time, and any host can become the source of a block. The two were not measured against each other. So
  files use no multicast, and each receiver forwards up to two copies.
- **Digests, not inode versions, as keys.** A receiver can verify what a sibling sends, and a write that sets no timestamp cannot leave old bytes in a later fork. The
  parent's host reads and hashes each used block once in every fork.

## The parent's host

- **Chosen: a separate reader process.** A thread cannot enter a user namespace, which a container's FUSE mount requires, and a hung file system would hold it.
- `fuse-overlayfs` of conda-forge's Apptainer never answers `FUSE_STATX`, which a request for the birth time causes. Four container tests hung on it. The reader now asks
  only the kernel's cache for birth times.
- A change is a timestamp at or after the fork. Timestamps come from the coarse clock, so the capture lets that clock tick once before the pause, which takes up to 4 ms.
  Without that, a file written just before the fork would count as changed.
- A directory's timestamps cannot tell a rename from a new entry once both have happened. fanotify reports the renames.
- `__pycache__` is the one special case: a parent that imports a module after the fork would otherwise fail every clone that imports it too.
- `/usr` is the host's only if the package lists and the top names are equal. `/dev/shm` and `/run/media` hold users' data, so they are served.

## The clone's host

- `FUSE_NO_OPEN_SUPPORT` would save a round trip for each file. It was rejected, because a file that was emptied after the fork has no read that could fail.
- The reader reports what the parent may do with each file. If that differs from the mode, the view shows an ACL with this one user.
- A failure ends the attempt before the call returns, because programs take `EIO` from `stat` for an absent file.

## Speed

The final figures are in [docs/performance.md](../docs/performance.md#served-files). Three targets are missed. Ratios of `import pandas` to its local time, from single runs on a loaded machine:

| | Warm | Warm, 1.3 ms | Cold, 1.3 ms |
|---|---|---|---|
| Target | 1.3 | | 3 |
| Indexes of subdirectories and sibling files prefetched | 2.3–2.4 | 3.3 | 4.6 |
| Also learned reads, subpackages, and whole files up to 4 MiB | | 1.7 | 4.2 |
| Also 200 µs of polling in the FUSE thread | | 1.5 | 3.9 |
| 100 µs of polling (chosen) | 1.8 | 1.6 | 4.6 |
| The same on an idle machine, median of three | 2.1 | 2.0 | 5.6 |

`wirefilter` on pipes lost packets in the first three rows. A cache on tmpfs did not help the cold case. In the warm case, the clone itself used about 0.7 s of CPU, against 0.4 s
of wall time locally, so prefetching alone cannot reach the target. Untried: one FUSE connection for each user, whose kernel caches would outlast a fork.

Fan-out to 64 clones should take 1.15 copies, and took 3.35, 1.20, 10.74 and 23.52, in 15 to 43 s. Two further runs were ended after 43 and 52 s. My guess was the one disk, and it was wrong. The parent's host assigned
each block of a request under a lock of its own, so two hosts could each wait for a block that the other would store only after its own wait. The timeouts then excluded healthy holders. With one lock for a
request, and a second holder before the parent's host, a run on six cores of a busy machine took 1.08 copies.

The main job (2 million pairs to sorted BAM, 16 clones, 1 Gbit/s, three alternating runs, equal records), in seconds:

| | 0.5.0 | Shared mounts | Served mounts |
|---|---|---|---|
| Cold | 16.37, 14.88, 14.44 | 14.39, 14.53, 14.61 | 15.29, 13.30, 14.80 |
| Warm | 12.81, 13.01, 13.13 | 12.85, 13.02, 12.57 | 14.43, 11.55, 13.39 |

## Not done

- Nothing limits the size of a clone's private writes, other than the disk.
- Two hosts count as one machine if their boot IDs are equal.

## Found by a tester (a model)

- A job that forked again after a restart of its daemon read a replaced file's new bytes: 34 items had the old version and 46 the new one. Later forks now take the first one's time.
- Python's `map` said nothing about files that only its clones had, and a restart of a clone's daemon deleted 21 of 40. The clone now reports its first such file, and
  the next daemon archives the layers that it finds.
- `tar` stores a file that was emptied after the fork as empty, because it never opens it. Failing every `stat` of a changed file would fail `ls -l` beside the parent's log, so
  this stays a stated limit. A local `fork(2)` child sees the same.
- Deleting the comparison of opened files brought back a mixed output for an index that is replaced on a shared file system during the job. Each worker now compares its own tasks' reads, from
  the shim's log. fanotify would also see static programs, but not a replaced symbolic link, and it would touch every shared mount at the start of each task.
- The guard recorded a deletion before the kernel ran it, so the parent deleted a file that the task had restored, or had failed to delete. The upper layer now has to confirm it.
- STAR and kraken2 ignore `ENOSPC`, so a full disk gave 2,814 of 6,000 records with status 0. Layers in memory would not hold a large output. The daemon now checks the disk wherever a process
  publishes or frees something. It misses a disk that another program fills and empties between two checks.
- Tasks keep their parent's process ID, so Python's `tempfile` repeats its names in them. Refusing a name that another task of the host had used still gave a wrong output on two hosts. The shim now
  makes the interpreter reseed it.

## Separate machines

Question: a host takes a mount for its parent's if their boot IDs and devices are equal. Do virtual machines from one image have equal boot IDs?
Three one-core machines of a cluster had three different ones. Copies of a running VM would have equal ones, and would each use their own disk. That has no script: two
file systems under one kernel cannot have one device number.

## Stored images

| Question | Option | Verdict |
|---|---|---|
| The fork instant | That of each job, as for an attached parent | Would pair a loaded index with a newer `.fai` |
| | The capture | Chosen |
| What is stored | Every file that a task might open | Unbounded |
| | The startup answers, and what tasks have read since, as a second part of the image | Chosen. Repair, drain and removal already handle parts. Each addition writes the part again, so it is limited to 64 MiB |
| Containers | Rebuild the binds from the descriptor, or copy the image's file system | Not built. They are refused |
