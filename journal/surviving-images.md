# Images that outlive a daemon or a reboot

## Problem

A host's images ended with its daemon, so a rolling restart left the pool cold: 50 s for a human index. Half of an image was not even in a file. Its digests,
its set of present pages, its small mappings and its served files were in the daemon's heap.

All figures are from `bench/image/reload_benchmark.sh 3072`, on 6 cores of a VM at a load average of 30 to 50.

## Who keeps the memory

| Option | Verdict |
|---|---|
| **An unmounted tmpfs in systemd's descriptor store**, and in the local pool's supervisor | Chosen. One descriptor keeps every image. No mount table shows it, no clone can name it, and the kernel frees it when the unit stops or the supervisor is killed |
| A tmpfs that the daemon mounts | Needs no service manager. But it stays after a stop, when nobody evicts it under memory pressure, and each parent's mounts would include it. The daemon uses such a mount if the operator provides one |
| A holder process | Not built. `KillMode=mixed` ends it with the daemon |

The first two give the daemon the same kind of descriptor, and all later code is shared, so I timed only the first.

## What a crash may leave

I planned ordered writes and a clean-shutdown flag. Neither is needed: a page counts only if it matches the digest in its record, so any order and any torn write are safe,
and a clean stop takes the same path as a crash. Three things escape that rule:

| Gap | Answer |
|---|---|
| The zero pages of a huge block have no digest, yet processes map them | They are overwritten |
| A hole matches the digest of a page of zeros, but userfaultfd cannot map it | Such pages are written again |
| A clone of the dead daemon can still map the file that the new one changes | Its mapping holds an `flock`. The new daemon waits 5 s for that, and otherwise deletes the image |

## When to verify

| Option | Result |
|---|---|
| **At the start, in the background** | Chosen for memory. 421, 479 and 484 ms. The job that followed took 2.0 to 2.1 s, of which 1.5 to 1.6 s were its own work, and fetched no page. A cold one took 11.9 s |
| Before the daemon is ready | Not built. At that rate, 50 GiB would exceed the 5 s after which a parent's host counts as lost |
| At first use | Not built for memory. From the same figures, a 2 MiB block takes about 1.7 ms on one core, so one thread's faults would wait 2.7 s in total, and no block could be mapped before the process starts |
| **At first use, ahead of a sweep** | Chosen for the disk, which is too slow to wait for |

Verification costs 0.15 s for each GB on six cores, and is usually over before the next job.

## The disk cache

| Reboot | `dd iflag=direct bs=16M` | Load, verified and on huge pages | Job | Fetched pages |
|---|---|---|---|---|
| 1 | 2.40 s | 2.47 s | 4.1 s | 0 |
| 2 | 2.29 s | 2.19 s | 3.8 s | 0 |
| 3 | 2.38 s | 2.25 s | 4.0 s | 0 |

| Question | Rejected | Chosen |
|---|---|---|
| Where the digests are | A table at one end cannot be streamed, or must be read whole before the first page | Each 512 KiB block starts with those of its 127 pages, sealed with the header's digest and the block's index. An old or misplaced block fails |
| What is cached | Only complete images. A host fetches just what its clones use, so most never are | Any page, as it arrives |
| What the transport knows | Offering the disk's pages as a cache makes the server read and hash the whole image | They count as present. A damaged one is reported like an evicted page |

**Wrong guess:** that overlapping launches could simply share a `HostImage`. A session does not deliver a page that another has written first, so a fault would have waited for ever.
`SharedImage` therefore publishes each page to all generations.

## The size of a warm image

A relaunch copies no page, but builds a dozen bitmaps of its image. A profile at 12 GB showed them to cost more than the page tables: each word took a locked instruction
and a library call for its population count. `PageSet` now skips both where it can. Medians of 30 forks from `bench/resident_latency.py --detach`, on 6 busy cores:

| | 100 MB, ms | 12 GB, ms |
|---|---|---|
| Before, one run under `perf` | 27.0 | 47.2 |
| After | 23.9, 22.4, 22.5 | 34.3, 34.9, 37.4 |
