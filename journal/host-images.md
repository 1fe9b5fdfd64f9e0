# Host images

## Problem

A warm fork of minimap2 with a 3 GB index cost 4.7 to 6.0 s, although each host had the bytes. It copied, hashed,
installed and collapsed every page again, and kept a page in up to five places. Tasks also need a new process about once
per second on each host, and a human genome's index must fit a host that cannot hold two copies.

[page-landing.md](page-landing.md) had rejected mapping a file without building it. Two of its reasons were wrong: huge
pages do not need the range unregistered, and `MADV_COLLAPSE` accepts a registered file that already has the huge page.

## How a process maps the image

`experiments/image_mapping` with 3 GiB on Linux 7.3, one run on a 32-core VM under other load. With 32 MiB on the emulated
Linux 6.1, every call had the same result.

| | `fork(2)` from a holder | Private mapping of a tmpfs file, MISSING and MINOR |
|---|---|---|
| Map a complete image, on huge pages | 3.6 ms | 4.8 ms |
| Share pages that arrive later | Impossible | `UFFDIO_CONTINUE` 471 ms; `MADV_COLLAPSE` of each block 922 ms |
| Write to one page in 14 | 254 ms | 1,136 ms |
| `MADV_FREE`, `MADV_WIPEONFORK` | Anonymous memory | `EINVAL` |
| `MADV_COLLAPSE` of a discarded block | Anonymous memory | **Maps the file's page**, unless the range is registered for write protection |

The holder has the better semantics and cheaper writes. But a process that starts before the image is complete needs its own
copy of each later page. That doubles the memory of every cold and new-parent fork, and multiplies it by the number of
overlapping tasks. I chose the file, and closed its gaps:

| Gap | Options | Choice |
|---|---|---|
| The guest's `MADV_COLLAPSE` exposes unfetched or discarded pages | Registering for write protection also stops the daemon's collapse, so a cold clone would never get huge pages | A seccomp filter that refuses this advice; see [foreign-collapse.md](foreign-collapse.md) |
| The daemon's collapse races with a discard | | A discard waits until its event is read, so the collapse holds the lock that excludes reading |
| It races with a move, which takes effect before its event | Stopping all threads for each block | Probe for an outstanding event afterwards, and fail the attempt if that touches the block and the image is still mapped there. No test has produced this race |
| `MADV_FREE` and `MADV_WIPEONFORK` | A seccomp listener, but a process can have only one and `map` needs it | `libflockfork` wraps `madvise`. The conversion to anonymous memory moves the range away with `MREMAP_DONTUNMAP`, and the pager holds back other threads' faults |
| The pager probed with `UFFDIO_CONTINUE`, which would now map a page | | `UFFDIO_COPY` from an unreadable source |

A raw `MADV_FREE` still gets `EINVAL`, as on a kernel without that advice. None of these alternatives was built:

| Option | Verdict |
|---|---|
| The filter returns success | Frees nothing, whereas `EINVAL` lets an allocator fall back to `MADV_DONTNEED`. A filter cannot follow moves, so anonymous memory would leak too |
| The filter raises `SIGSYS` | Kills a thread that blocks the signal, and any program that the clone executes |
| The pager rewrites the call with ptrace at its event | The event names neither thread nor advice, so every discard would read all threads' `syscall` files |

Writes remain slower than with a holder: the kernel drops a file's huge mapping instead of splitting it, so each first write
to a block traps and maps 512 pages again. Registering for minor faults only from the first event on would avoid that, but any
read of the userfaultfd can return an event, and reading it releases the discard.

## When a block gets its huge page

`bench/fork_benchmark.py --clones 2 --index-mib 3072 --seed 1 1 1 --link-mbit 0`, on a local pool at a load of 11 to 21.
These are single runs on a noisy machine.

| Version | Cold overhead | New parent | Share of the old image recycled |
|---|---|---|---|
| At its first page | 6.2 s | 6.9 s | 39% |
| At a quarter of its pages, with the next eight blocks allocated in parallel | 3.7 s | 2.1, 1.8 s | 66%, 68% |
| The same, looking ahead only after two consecutive blocks | 5.3, 8.0 s | 2.1 s | 78% |
| The same, with `memory_limit_mib = 4000` | 4.1 s | 1.9, 1.6 s | 83% |

**Wrong guess:** that allocating at the first page costs the same in total. The first write to unbacked VM memory took 7 ms per
block, and 1,100 random faults paid that one after the other. They also allocated most of the new image before any block of
the old one could be freed. Filling 3 GiB took 10.9 s in free memory, and 0.28 s in memory that had just been freed.

**Wrong guess:** that the image of any parent that has forked twice should be spared, because it will fork again. On 64 hosts,
three such parents in sequence left three images per host, and each new parent took 5.8 to 5.9 s in free memory. An image is now
spared only once its parent has come back after losing an earlier one.

Recycling the old image replaces spare memory for forks of the same data. Spare memory also helped a cold fork of other data
after a clone had ended. That gain is given up, because an ended clone no longer frees anything.

## Repeat forks

| Option | Verdict |
|---|---|
| One file of reference-counted 2 MiB slots | Not built. A mapping would become many, and `mremap` cannot span two |
| A chain of overlays | Not built. It grows with each fork |
| Take over the file if it is idle. Otherwise share it, with one private overlay that is bounded at a sixteenth | Chosen |

Three repeats with 3 GiB had overheads of 80, 180 and 81 ms, with all of the index on huge pages. With 1% of 1 GiB
rewritten they had 154 and 412 ms.

With minimap2's 3 GB index, opening the first repeat's image took 37 to 43 ms. Of that, 25 ms went to unmapping the daemon's
view of the base: reading a block's small pages before its promotion had left a page table there, so the view had no huge
mappings. That read now uses `pread`. Freeing the base took 7 ms and has moved to another thread. Copying the 7 MiB of small
mappings still takes 8 to 12 ms.

## Further processes

`start_benchmark 3072 8` at a load of 20: a start took 8.6 to 12.4 ms including the namespaces, and an exit 2.1 to 4.8 ms. The eight
processes had 18 MiB of private memory and page tables. A process that wrote to one page in 14 took
0.72 to 0.93 s.

## Against 0.3.0

One clone, 2 GiB, no link cap, alternately, at a load of 13 to 23. Overheads in seconds:

| | 0.3.0 | Images |
|---|---|---|
| Cold | 2.0, 2.2, 1.6 | 2.3, 2.7, 2.5 |
| New parent | 1.4, 1.5, 1.5 | 1.6, 1.2, 1.5 |
| On huge pages after the second slice, cold and new parent | 20 to 29%, 63 to 67% | Over 99% |

Without a cap, the cold fork is slower: it now pays for all its huge pages during the transfer, where 0.3.0 was still
collapsing long afterwards. The new parent's hashing took 1.4 CPU seconds on its own host in both.

The chunk cache, shared blocks and spare memory are in release 0.3.0; see [page-reuse.md](page-reuse.md) and
[shared-blocks.md](shared-blocks.md).
