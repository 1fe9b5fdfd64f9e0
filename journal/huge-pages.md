# Huge pages in clones

## Problem

`UFFDIO_COPY` installs 4 KiB pages. A chain of random reads takes 174 to 226 ns a step on them and 141
to 151 ns on huge pages, and an aligner's slice runs for minutes.

## Options

[page-landing.md](page-landing.md) has the table.

- **`UFFDIO_MOVE`** costs 0.16 s/GB against 0.54 for a copy and a collapse, and gives the same speed
  afterwards. It stays in `experiments/page_landing`. It has to be called inside the clone, so it needs
  a confined helper process that shares the guest's memory and holds the userfaultfd. It also needs the
  whole 2 MiB before any page of it is installed, while a fault must be answered with one page at once;
  a cold random scan faults in nearly every block before that block is complete. And on these VMs it
  would save 0.4 of about 5 s/GB, because first touch dominates.
- **`MADV_COLLAPSE`** through `process_madvise` needs nothing in the clone. Chosen.

## When to collapse

1. As soon as a block is complete. On a local pool of 64 clones that lived for one second, the collapse
   thread took half of all CPU time, in clearing new huge pages. The first collapse now waits two
   seconds.
2. Not while pages arrive faster than 400 MB/s. I expected this to shorten CPU-bound forks, because the
   collapse also holds the lock that `UFFDIO_COPY` needs. The first comparison, three alternating runs
   of one clone with 2 GiB, showed nothing: 4.2 to 4.5 s without the pause and 4.3 to 4.5 s with it,
   warm. That fork was bound by 3,300 serial fault round trips and not by CPU time, which led to the
   regional rule in the prefetch policy. Repeated after that with 3 GB on an idle 32-core VM, the
   delay and the pause together took a warm fork's overhead from 2.64, 2.67 and 2.86 s to 2.26, 2.34 and
   2.42 s. Cold forks did not differ: 5.0, 5.4 and 17.0 s (the machine's first touch of its memory)
   against 4.8, 5.1 and 5.6 s. The two were not measured apart.
   With 64 clones on 2-core VMs delivery stays below that rate most of the time.
3. Right behind delivery, on one thread, from spare memory. Chosen; the next section has the reason.

## Collapsing on VMs

A late collapse touches memory twice. I expected the small pages that it frees to merge into the next huge
page, as they do in `experiments/memory_recycling`. In a real fork `perf` showed 3.2 s of page clearing in
the collapse thread, and 2.3 GB of free memory in blocks under 2 MiB: other allocations lie between the
clone's pages. When the collapse follows delivery closely, arriving pages reuse those fragments instead.

Warm forks of minimap2's 3 GB index, 6 clones with 4 threads on 4-core VMs. Each value is one fork, in
seconds. A slice alone varies by 0.5 s between runs, so only the first three rows differ clearly.

| Variant | 97% delivered | Overhead, median clone | Slowest clone |
|---|---|---|---|
| Late, no spare memory, 2 workers | 6.3, 7.3, 8.0 | 7.5, 8.1, 7.6 | 8.1, 9.0, 9.5 |
| Late, spare memory for the small pages, 4 workers | 2.3, 3.0 | 3.4, 4.1 | 3.8, 4.6 |
| At once on 3 threads, spare memory for the huge pages | 3.3, 3.4 | 3.6, 3.7 | 4.1, 3.8 |
| At once on 1 thread, with offers of whole chunks (chosen) | 2.2, 2.2, 2.5, 2.5 | 2.3, 2.5, 2.8, 3.0 | 2.7, 2.5, 3.4, 4.7 |
| Late, spare memory for the huge pages only | 3.5 | 4.2 | 5.1 |
| Late, with twice the spare memory | 1.8, 2.1, 2.2 | 2.3, 2.8, 2.7 | 2.5, 3.5, 2.8 |
| Up to 800 MiB late, with spare memory for that | 2.0, 2.3 | 3.2, 2.5 | 3.7, 3.0 |

The last two may gain 0.2 s, for up to another image of idle memory. Their change is
`experiments/memory_recycling/late_collapse.patch`.

The limit is now the clone's mmap lock. The kernel holds it for writing while it copies a block, which
excludes `UFFDIO_COPY`, so 3 GB take about 1.6 s however many cores are idle. Further collapse threads only
lengthen the queue. `UFFDIO_MOVE` would remove both copies and about 1 s. I again decided against it: its
helper shares the guest's address space, so the guest would see a staging mapping, lose the calls that need
a single-threaded process, and keep its old memory after `execve`.

## UFFDIO_MOVE, a third time

A clone now has a helper in its address space ([shared-blocks.md](shared-blocks.md)), so I tried the move
again. `experiments/page_landing 128` in several processes at once on 16 cores; medians, in s per GB:

| Processes | 1 | 4 | 8 | 16 |
|---|---|---|---|---|
| `UFFDIO_COPY` | 0.53 | 0.47 | 0.52 | 0.49 |
| The same, then `MADV_COLLAPSE` | 0.86 | 1.01 | 1.10 | 3.76 |
| `UFFDIO_MOVE` | 0.19 | 0.18 | 0.19 | 0.21 |
| `UFFDIO_MOVE` into a block that has one page | 0.42 | 0.43 | 0.45 | 0.47 |

The last row ends on small pages (401 to 430 ns a read, against 273 to 288): once a block has a page table, the
kernel splits the huge page that is moved there. So the move helps only blocks without an earlier fault.

- With F own faults and N blocks, about 1 / (1 + F / N) of the blocks have none. I estimate an eighth for the
  main job, and only if siblings' pages were withheld. In a warm fork about five pages of each block come later.
- The page table could be emptied with a move, but only `MADV_DONTNEED` or `mremap` frees it. Unlike userfaultfd's
  requests, those do not fail while the guest is replacing that mapping, and could then destroy its data.

The second row explains the local pool. `MADV_COLLAPSE` takes the LRU lock once for each small page, and all
of a machine's hosts share that lock: `folio_isolate_lru` alone took 0.5 s/GB with 8 clones, and 0.04 with one.

| Fault under prefetch; 16 clones on 16 cores, two runs | p99, ms | Receiver, CPU s/GB |
|---|---|---|
| Defaults | 10.3, 12.6 | 4.7, 5.0 |
| `paging.huge_pages=false` | 6.3, 11.9 | 3.5, 3.2 |
| The same without the cache | 6.3, 6.5 | 2.9, 2.8 |
| Collapsing from the fifth block on, to avoid the first burst | 16.4, 16.9 | 6.6, 6.2 |
| The same with up to 12 ms of random delay, so that hosts do not collapse in step | 17.8, 24.3 | 6.8, 6.3 |

Postponing the collapse on a local pool would only move its cost out of the measured time.

## Result

With minimap2's 3 GB index and 64 clones on 2-core VMs, 99% of the index was on huge pages, and the
median clone aligned at 99.1%, 97.6% and 97.4% of its best rate on huge pages in three forks.

## Details

- A registered block collapses only if every page is resident and none is the shared zero page. Zero
  pages of a block that is at least seven eighths data are therefore copied, not mapped.
- `MADV_HUGEPAGE` on the registered mapping does not help: a missing fault would allocate and clear a
  huge page, free it, and only then report the fault.
