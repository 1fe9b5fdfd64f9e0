# Where pages land

## Problem

A host with 8 GiB runs a clone of 3 to 4 GB. It also has to serve pages to siblings, give them to a
restarted clone, and keep them for later forks, without ever passing on a page that the clone wrote.

## Options

`experiments/page_landing` builds each option and lands 512 MiB with one thread in 256 KiB or 2 MiB
requests. It then follows a chain of dependent random reads. Six runs on an otherwise idle 32-core
EPYC VM, in memory that had been touched before:

| Option | CPU s/GB | ns per read |
|---|---|---|
| Anonymous memory, `UFFDIO_COPY` | 0.31 to 0.41 | 174 to 226 |
| The same, then `MADV_COLLAPSE` | 0.53 to 0.68 | 141 to 151 |
| Anonymous memory, `UFFDIO_MOVE` of whole huge pages | 0.15 to 0.17 | 142 to 156 |
| memfd, `pwrite` and `UFFDIO_CONTINUE` | 0.51 to 0.58 | 175 to 218 |
| The same, then unregister and `MADV_COLLAPSE` | 0.78 to 0.88 | 150 to 160 |

I expected the memfd to win, because `UFFDIO_CONTINUE` alone is several times faster than a copy. But
the bytes still have to enter the file, and shmem allocates more slowly than anonymous memory.
Collapsing the file before mapping it failed with `EBUSY` while the destination was registered.

The memfd's real advantage is one copy that is both pristine and the clone's. Against it:

- `MADV_DONTNEED` and `mremap` growth expose file bytes, and `MADV_FREE` fails. The first two can be
  answered with zeros only while the range stays registered, and huge pages needed it unregistered.
- Reuse across layouts shifts pages by other than a multiple of 2 MiB, so a warm fork on huge pages
  needs a copy in any case.

## Choice

Anonymous memory. The clone's memory is also the host's store: any page of it that still matches the
server's digest is as good as a pristine copy, and a hash costs 0.27 to 0.40 s/GB. Only a standby keeps a
second copy, because it must serve pages that its clone has overwritten.

The cost is that a host with a standby and a clone needs room for two images. On 8 GiB hosts no standby
fitted beside a 4 GB clone, so such a host now writes the copy to an unnamed file. I rejected sharing the
clone's pages under write protection, because the copy has to outlive the clone, and compressing the copy,
because admission cannot count on a ratio.

## What dominates on these machines

The VMs return free memory to the hypervisor after two seconds. Touching it again costs about 4 s/GB
(`memset` of 1 GiB of huge pages took 4.2 and 4.6 s), ten times any row above. My first collapse
figures, 1.4 to 5 s/GB, were this cost and not the collapse: `perf` put it in the kernel's page
clearing. So the number of bytes of new memory on the critical path matters more than how they land;
see [page-reuse.md](page-reuse.md).

## Recycling resident memory

`experiments/memory_recycling` installs 3 GB with `UFFDIO_COPY` on VMs with 4 cores. Each cell lists
separate runs, in seconds of wall time. "Spare" frees one long-resident huge page before each block.

| Collapse | Threads | Free memory | Spare |
|---|---|---|---|
| None | 1 | 4.9, 11.4 | |
| None | 4 | 1.3, 1.4 | 0.6, 0.8 |
| After all blocks: installed / collapsed | 4 | 1.4 / 2.8, 3.5 / 5.0 | 0.7 / 1.7, 0.7 / 2.1 |
| On a further thread: installed / collapsed | 4 | 1.5 / 2.9, 1.5 / 3.3, 3.8 / 5.6 | 0.8 / 1.9, 0.9 / 1.9 |
| By the installing thread | 4 | 2.6, 2.9 | 1.6, 1.9 |
| The same, populating and freeing a page first | 4 | 5.5, 11.5 | |

- First touch has two prices: about 3.8 s/GB for memory that the VM has never used, and 1.1 to 1.6 s/GB
  for memory that it freed seconds ago. It scales with threads, so the transport now has a worker per core.
- The kernel does hand out a just-freed huge page next, and spare memory removes the cost.
- Allocating the 3 GB again 250 ms after freeing it took 0.1 s in 13 of 21 runs and at most 1.4 s.
- **Wrong guess:** that populating a page first would move the touch out of the collapse's lock. This
  kernel clears a page when it allocates it, before that lock, and `MADV_POPULATE_WRITE` holds the lock.

Where should the resident memory come from?

| Option | Verdict |
|---|---|
| Free each cache chunk as the clone takes its pages, and refill the cache when the clone ends | Not built. A clone's memory is gone when its exit is seen, and minimap2 frees its index even earlier. Refilling during the job pays the first touch anyway, and a short job would leave its host cold |
| Map the cache into the clone: a memfd, or inheritance by `fork` | Not built. Two parents' heaps differ by other than a multiple of 2 MiB, so huge pages need a copy. A memfd also changes what `MADV_DONTNEED` means |
| Allocate an ended clone's memory again, and free it piece by piece for the next | Chosen. It also helps a fork of other data. An idle host holds one more image for ten minutes, as `MADV_FREE` |

With 6 clones of minimap2 on 4-core VMs, spare memory and a worker per core together took a warm fork's
overhead from 8.1, 9.0 and 9.5 s to 3.8 and 4.6 s. [huge-pages.md](huge-pages.md) has the next steps.
