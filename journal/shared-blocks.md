# Filling the cache without a copy

## Problem

The cache was filled by a paced copy from the clone's memory ([page-reuse.md](page-reuse.md)). That was
too slow for a short job and too fast for a long one. On 2-core VMs with minimap2's 3 GB index:

- A `map` job that aligns for 12 s left 1 to 4% of the index in the caches.
- The slice after a cold fork ran at 60% of its rate, because the copy's new memory costs 3.5 s per GB.

## Options

| Option | Verdict |
|---|---|
| Copy every page as it arrives | Tried before: it doubles the first touches on the critical path |
| Keep the address space alive after the exit | Not built. minimap2 frees its index first, and userfaultfd reports `munmap` only afterwards |
| A `fork(2)` snapshot of the clone | Not built. The clone's writes would split its huge pages, and the snapshot dies with the PID namespace |
| io_uring's registered buffers | Not built. They pin pages, and every later `fork(2)` of the clone would copy those at once |
| `vmsplice` into pipes | 0.015 s/GB on huge pages and 0.044 on small ones. A pipe holds 1 MiB without `CAP_SYS_RESOURCE`, cannot be read at an offset, and counts against a limit that all of root's processes share |
| **`vmsplice`, then `splice` into a Unix socket** | Chosen. 0.053 and 0.106 s/GB; `SO_PEEK_OFF` reads any page |

A reference keeps a page alive, and does not protect it from writes. That suffices, because every use of
the cache is verified. Writes also make no second copy, so admission is unchanged.

`vmsplice` takes only its caller's pages. The restore therefore creates a `CLONE_VM` process whose loop has
20 instructions. Injecting the call with ptrace would interrupt the guest's own system calls.

- The helper first ran as root behind its seccomp filter, which the promise checker objected to. With an
  unprivileged user of its own, that user's other processes could have read the guest's memory. It now has the
  guest's credentials.
- `MADV_COLLAPSE` refuses pages with extra references. A block that has to wait is shared on its small pages,
  released, collapsed and shared again.

## Results

Five clones with two threads, and a standby, on seven 2-core VMs with 8 GiB; relay, no cap. Each value is
one run on a new pool. "Before" is release 0.2.0, and the other builds also have changes of flow control.

| Two `map` jobs of a million reads | Before | Shared blocks |
|---|---|---|
| First job, s | 54.3, 49.5 | 53.4, 58.3, 49.9, 51.1 |
| Second job, s | 30.2, 33.7 | 25.9, 22.2, 23.3, 25.2 |
| Reused in the second job | 1 to 4% | 90 to 92% |

The missing 7% are pages in which `free` has written its headers. The second job caches those by copy.

| `--workload align --seed 1 1`; each row adds to the one above | Cold, s | Next slice's rate | Warm, s | Received warm |
|---|---|---|---|---|
| Before | 23.9 | 60% | 4.4 | 1.2% |
| Shared blocks | 25.8 | 93% | 19.7 | 8.9% |
| A warm clone takes over the cache's memory | 24.9 | 98% | 14.1 | 6.6% |
| The collapse at nice -8; the standby's copy on huge pages | 22.4 | 106% | 13.0 | 6.0% |
| The standby's spare memory after the cache's copy; no takeover (chosen) | 22.2, 22.7 | 95%, 94% | 6.2, 4.8 | 1.1% |

On five more such machines, without a separate standby, this benchmark exceeded a timeout of 148 s before
and after the change.

## The slow warm fork

**First wrong guess:** the job no longer touches a second image of memory, so the next fork must. I let the cache
free each chunk that a warm clone had taken (`experiments/memory_recycling/move_cached_memory.patch`).
Sampling every host's counters then showed that the clones' spare memory was ready 6 to 12 s after the job,
and grew fast enough even in back-to-back forks. The takeover never ran on a clone's host.

The slow host was the standby. It held its shared copy, the cache's new copy and its spare memory at once, and
the kernel reclaimed 0.7 to 0.9 GB of them. Its misses then went to the whole group.

**Second wrong guess:** that small pages were the cause, since the cache's huge pages cannot reuse them. Huge
pages changed nothing: the standby stores pages in order of arrival, so each huge page belongs to several blocks
and is freed late. Allocating its spare memory after the copy removed the reclaim.

The first guess does hold for a fork that follows at once. With `--index-mib 2861 --forks 2`, the second scan's
overhead was 7.3 s with shared blocks alone, 10.8 s with the takeover and nice -8, and 9.5 s as chosen. Before,
it was 22.0 s, because the caches were still empty. These single runs suggest that nice -8 costs this case
2 s; I kept it for the 3 s that it gains a cold fork of the main job.

## Other changes

- The collapse had reached only 36 to 44% of the image on the slower hosts when delivery ended, and the rest
  took new memory twice. At nice -8 it had reached 60 to 62%.
- The first pages that a fork copies went to a new huge page for each worker. That took 15 ms on each host's
  start path, and 2 MiB of the cache's limit each. They now continue an unfilled chunk, or use small pages.
