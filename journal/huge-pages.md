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

## Result

With minimap2's 3 GB index and 64 clones on 2-core VMs, 99% of the index was on huge pages, and the
median clone aligned at 99.1%, 97.6% and 97.4% of its best rate on huge pages in three forks.

## Details

- A registered block collapses only if every page is resident and none is the shared zero page. Zero
  pages of a block that is at least seven eighths data are therefore copied, not mapped.
- `MADV_HUGEPAGE` on the registered mapping does not help: a missing fault would allocate and clear a
  huge page, free it, and only then report the fault.
