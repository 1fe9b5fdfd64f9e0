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

## Result

With minimap2's 3 GB index and 64 clones on 2-core VMs, 99% of the index was on huge pages, and the
median clone aligned at 99.1%, 97.6% and 97.4% of its best rate on huge pages in three forks.

## Details

- A registered block collapses only if every page is resident and none is the shared zero page. Zero
  pages of a block that is at least seven eighths data are therefore copied, not mapped.
- `MADV_HUGEPAGE` on the registered mapping does not help: a missing fault would allocate and clear a
  huge page, free it, and only then report the fault.
