# CPU time per byte on the page path

## Problem

One clone on an uncapped link got 4.4 to 4.8 Gbit/s against a target of 10, at 3.3 to 3.6 s of CPU time per
GB on the server and 2.5 to 2.7 on the receiver. On two-core machines the receiver's CPU limits the main job.

| Roofline, in s per GB | Server | Receiver |
|---|---|---|
| Reading the snapshot; installing with `UFFDIO_COPY` | 0.15 | 0.35 |
| SHA-256 | 0.27 | |
| AES-GCM | 0.11 | 0.11 |
| The kernel's UDP path with one copy | 0.25 | 0.1 |
| Total | 0.8 | 0.55 |

**Wrong guess:** that copies were the cost. A receiver copied each byte twice more than needed and cleared it
once, and all of that was a twentieth of its I/O thread's time. In a profile of 16 relays the two largest
entries were waking another thread and being switched in, a fifth together, and `malloc` took a tenth. In
these virtual machines a wake-up costs about 10 µs, as much as decrypting a block, and it leaves the caches
cold for the rest. Each block caused four: its arrival, the worker, the worker's completion and a relay's
timer.

## Changes

| Change | Gain by itself |
|---|---|
| The I/O thread takes a turn at most once per millisecond in a transfer | See below |
| A worker is woken only if the running ones fall behind | None measurable on the I/O threads without the first change, since blocks then arrive singly. 3 to 19% on the store threads |
| The fragment header is associated data, so that a fragment is sealed from and opened into its block. Raw pages are read into their block. Buffers are not cleared. No allocation and no map entry for each datagram | Not measured apart. `memmove` and `memset` were 0.1 s per GB on each side and 0.07 on the readers, and are gone from the profile |
| Each fragment says how much of the stream is unacknowledged, so that a member keeps that much for repairs and not always 16 MiB | Not measured apart |
| Blocks of up to four sends above 2.5 Gbit/s, and workers that wake each other | One clone, alternately: 8.6 and 7.9 Gbit/s before, 10.3 and 7.8 after, on a machine whose noise is as large |

CPU seconds of all I/O threads and all store threads, for 8 relays and 512 MiB at 1 Gbit/s; two rounds on a
busy machine, of which the last run was cut short:

| Least interval between turns | Workers | I/O threads | Store threads |
|---|---|---|---|
| None | Woken for each block | 13.5, 17.2 | 6.3, 8.6 |
| None | Woken when behind | 14.4, 16.5 | 6.1, 6.9 |
| **1 ms** | Woken when behind | 11.1, 8.6 | 5.3, 4.2 |
| 2 ms | Woken when behind | 7.4 | 3.7 |

2 ms is cheaper still. It was not chosen because a fault waits for a turn on the server and on its own host,
and may take only 5 ms longer than on an idle link.

On an idle 32-core machine, with one clone, 3 GiB, no standby and no cache, all but the last change took the
server from 2.8, 2.9 and 3.4 s per GB to 2.2, 2.3 and 2.4, and the installed rate from 3.9, 5.0 and 5.3 Gbit/s to 5.9,
6.5 and 6.6.

## What remains

- **The server's I/O thread** takes 0.6 to 1.0 s per GB, which allows 8 to 13 Gbit/s. A third is AES-GCM, at a
  third of its speed in the cache: a worker on another core wrote the plaintext. Sealing on the workers would
  need a block's sequence numbers before its priority has decided its position.
- **The start.** The first tenth of 3 GiB takes at least 0.5 s. A single clone without a standby needs about
  2,000 consecutive faults before prefetch has selected all of it, because fewer would also fit a sparse scan.
- **Store workers** contend for a kernel spin lock. That took 40% of their time in one profile and 8% in another;
  which lock was not determined.
- **The first touch of memory** costs a receiver up to 4 s per GB and per copy
  ([page-landing.md](page-landing.md)). A single clone's host is also the standby and fills its cache.
- **Reading `/proc/PID/mem`** copies twice and looks up each page, for 0.3 s per GB. `process_vm_readv` copies once,
  but names the process by a PID that can be reused, and waits for a nested snapshot's missing pages. Not tried.
- **On two-core machines** the I/O thread of a relay takes about 2 s per GB, of which checksums and the kernel's
  clearing of packet buffers take 0.6, against 4.5 s for the first touch and 4 s for the tunnel.
