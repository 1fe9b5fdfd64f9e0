# Finding what a parent has changed

## Problem

A repeat fork of one parent hashed the whole image on the parent's host and again on each clone's host:
3.6 s for 3 GB of which a few dozen pages had changed. The changed pages should be found without reading
the others, outside the pause, and without ever calling a changed page equal.

## Options

`experiments/write_tracking` has both. 3 GiB, Linux 7.3, 32 cores at a load of 20, three alternating runs.
Both found exactly the written pages.

| Pages, writes | Frames: after the pause | The same on one core | Tracking: in the first pause | In later pauses |
|---|---|---|---|---|
| Huge, 50 | 7.5–9.1 ms | 8.8–9.8 ms | 0.5–0.6 ms | 0.2 ms |
| Huge, 8,000 | 7.1–12.7 ms | | 0.5–0.7 ms | 2.3–3.3 ms |
| Small, 8,000 | 17–20 ms | 82–121 ms | 39–43 ms | 2.8–3.3 ms |

| Option | Verdict |
|---|---|
| **Compare the page frames of the new snapshot with those of the previous one** | Chosen. Copy-on-write is the proof, whatever the route of a write. It works on Linux 6.1 and adds nothing to the pause. The previous snapshot must stay alive, and holds the old version of each changed page |
| Asynchronous userfaultfd write protection and `PAGEMAP_SCAN` | Less work, and no retained memory. But the scan must lie in the pause, it needs Linux 6.7, and a mapping can have only one userfaultfd, which excludes clones and programs that use their own. By construction it does not see a write through a pin that is older than the scan |
| Soft-dirty bits | Not built. Clearing them walks the page tables in the pause, and any other user of `clear_refs` would hide writes |
| Remember frame numbers, without the process | Wrong. Once the snapshot has ended, the parent writes its pages in place |

Threads gain nothing on huge pages, and a factor of five on small ones, so there are up to eight.

On a local pool, with 3 GiB, one clone, a standby and 48 changed pages per fork, five repeat forks spent
5.3 to 10.3 ms on the delta. The parent's host sent 1.0 to 1.3 MB for each, against 3,273 MB for the first.
Their pauses were 4.1 to 5.9 ms, and the first one's 4.6 ms.

## Why equal frames mean equal pages

A host has the bytes that the base had when they were fetched. So two things must hold: both snapshots map
one anonymous frame or swap slot at the same time, and the base's page has not changed since its fork.

| Threat | Answer |
|---|---|
| Stores, `read(2)`, direct I/O, `/proc/PID/mem` | Each breaks copy-on-write first |
| A page that is pinned across the fork | `fork(2)` copies it, so it is never shared |
| Compaction or swap frees the base's frame, and reuses it for the new page between two reads | The base is read before and after the new snapshot, in chunks of 16 MiB. The kernel offers no atomic comparison, so [moves are counted](#moves-during-the-comparison) too |
| `MADV_FREE` before the base, reclaim after a host has fetched the page, then a read in both processes | Both map the kernel's zero page, but the host has the old bytes. Zero pages, huge ones included, never count as equal. This is the case that a plain comparison gets wrong without any race |
| The same, with a collapse and KSM supplying the shared frame | Mergeable mappings are not compared |
| Migration entries and markers look like swap slots | Only the first 16 swap types count |
| The base dies, or its PID is reused | Its page map stays open from the capture on, and then reads nothing |

`fork(2)` copies no page tables for a mapping without private pages, so frames say nothing about files. A file's
page is equal if it is private in neither snapshot and the inode, offset, size and both timestamps agree. That is
stricter than the check of [a running fork](file-changes.md), which forgives a new change time after an unlink.
On tmpfs the base's inotify watch must also have seen no writer.

Older generations need no process: the equal runs of successive forks compose.

## Moves during the comparison

The three reads can still agree on two different pages: the base's page leaves the frame, the new one enters and leaves it,
and the base's page returns. `RejectsAFrameThatTwoPagesOccupyAlternately` has that history; no real run has shown it.

The return starts after the first read and ends before the third. So a counter that is incremented between the start of a move and
the mapping of its destination differs across the reads, as in a sequence lock. `/proc/vmstat` has one for each mover:

| Mover | Counter |
|---|---|
| Compaction, contiguous allocation | `compact_isolated` |
| NUMA balancing | `numa_hint_faults` |
| Reclaim, demotion, swap | `pgscan_anon`, and the swap-in and swap-out counters of devices, zswap and zero pages |
| Huge page collapse | `thp_collapse_alloc` |
| `move_pages`, `migrate_pages`, cpusets, memory offlining | Only `pgmigrate_success`, at the end of a batch |

A batch moves a page once. The last row therefore leaves one case: all four moves are commanded in that way, by batches that run
concurrently and none of which ends during the comparison.

If the sum changes during the whole comparison, each chunk is compared again between two reads of its own, of about 75 us each. After 16
disturbed attempts, the pages with equal frames are compared byte by byte.

| Other option | Verdict |
|---|---|
| More reads | Lowers a probability, and proves nothing |
| Hold a reference to each page, which prevents its move | Not built. Only `vmsplice` in the snapshot takes one without breaking copy-on-write, at one pipe buffer per page |
| Treat a disturbed chunk as changed | A parent's host that compacts would send its whole image again |

To close that case, the bytes of all equal frames are now compared too; see
[the bug](bugs/concurrent_migrations_hide_a_changed_page.md). The times above predate that.

## Wrong guesses

- The exclusive bit of a page map entry seemed to close the race completely. It does not, because an older
  snapshot or a child of the parent can share the page too.
- The first `FileVersion` probed a lease through the new capture's descriptor. A file below 16 MiB is copied and
  closed before the comparison, so it never counted as equal. The probe was needless: the new capture has just
  found no writer, so any writer since the base has left an `IN_CLOSE_WRITE`.
- The first swap test expected swapped pages to be equal, and found none. Serving the base had swapped its
  pages in, while the parent kept the slots. Such pages count as changed.

## The price of retention

- A mapping keeps its file's `flock` and disk space, so an idle snapshot unmaps data files and shared memory.
- A parent that replaces its memory doubles it. Memory is checked every 100 ms, which a fast allocator can
  outrun, so the idle snapshot also has the highest OOM score.
- A write to a shared huge page splits it, now also between forks. After 8,000 scattered writes, `fork(2)` took
  20 to 33 ms instead of 3 to 5 ms.

## Not built

- Comparing shared memory with the previous fork's copy. The pause copies it anyway, and the copy would have to stay.
- Carrying the server's digests over to the next generation. A cold host still makes the server hash what it fetches.
