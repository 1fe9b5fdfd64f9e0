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

The cost is that a host with a standby and a clone needs room for two images.

## What dominates on these machines

The VMs return free memory to the hypervisor after two seconds. Touching it again costs about 4 s/GB
(`memset` of 1 GiB of huge pages took 4.2 and 4.6 s), ten times any row above. My first collapse
figures, 1.4 to 5 s/GB, were this cost and not the collapse: `perf` put it in the kernel's page
clearing. So the number of bytes of new memory on the critical path matters more than how they land;
see [page-reuse.md](page-reuse.md).
