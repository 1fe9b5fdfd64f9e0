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

## From 8 to 10 Gbit/s

One clone, 3 GiB, defaults, on 16 cores of a busy machine. The server's I/O thread was saturated, and two
fifths of its time was AES-GCM waiting for plaintext that another core had written. With a producer thread and
nothing else, sealing takes in s per GB, in three runs:

| Plaintext | s/GB |
|---|---|
| In the cache | 0.07 to 0.11 |
| From another core | 0.22 to 0.28 |
| Prefetching the fragment's input; its output | 0.09 to 0.15; 0.17 to 0.20 |
| **Prefetching both** | 0.08 to 0.12 |
| Prefetching the next fragment instead | 0.12 |
| Copying it first, then sealing in place | 0.11 to 0.14 |

| Change, each on top of the last | Installed, Gbit/s | Receiver, CPU s/GB |
|---|---|---|
| Release 0.2.0 | 7.9 | 6.7 |
| [Shared blocks](shared-blocks.md) | 6.1, 7.5 | 5.2, 4.5 |
| Prefetching | 8.5 | 4.9 |
| An extent of the standby's copy for each writer. The unknown spin lock was that of its one page table | 9.2, 9.3, 9.3, 10.1 | 3.4 to 3.9 |
| The stream log reuses its buffers, which `malloc` had unmapped at each acknowledgment | 10.1, 10.5 | 3.1, 3.6 |
| The standby's copy on huge pages, on a busier machine | 8.9, 9.5, 11.2 | 6.6, 3.5, 2.7 |

On an idle 32-core machine the release and this build ran alternately: 7.7, 8.8 and 9.5 Gbit/s against 8.3, 9.2
and 9.8, and 4.0 to 4.5 s/GB on the receiver against 2.0 to 2.2. A second such machine gave 7.4 to 8.6 Gbit/s.
It was an older EPYC without AVX-512, on which AES-GCM itself takes 0.3 s/GB, so prefetching has less to gain.

Sealing on the workers was not built: it needs a nonce apart from the sequence number, 10 more bytes in each
datagram.

**The repair history** copied each datagram, for 0.15 s/GB. Starting it at the first loss raised the simulated end
game at 5% loss to 15.6% of the time, above its limit of 15%. It now pauses after 16 MiB without a repair.

**Pauses and fault latency.** Four clones under prefetch at 1 Gbit/s, three runs each:

| I/O threads that do not pause | Median, ms | p99, ms | Server, CPU s/GB |
|---|---|---|---|
| None | 4.6 to 4.8 | 6.3, 7.7, 8.5 | 3.6 to 3.7 |
| **The server's** | 3.0 to 3.9 | 6.5, 6.8, 7.5 | 4.8 to 5.1 |
| All | 3.2 to 3.6 | 6.8, 7.3, 7.5 | 5.3 to 5.6 |

The server pays that price only while requests are sparse. A receiver cannot tell its own sparse faults from a
dense scan, in which it is short of CPU time.

## What remains

- **The server's I/O thread** takes about 0.65 s per GB, half of it in the kernel's UDP path.
- **The start.** The first tenth of 3 GiB takes 0.45 s, of which 0.25 s are single faults before prefetch begins.
- **The first touch of memory** costs a receiver up to 4 s per GB and per copy
  ([page-landing.md](page-landing.md)). A single clone's host is also the standby.
- **Reading `/proc/PID/mem`** copies twice and looks up each page, for 0.3 s per GB. `process_vm_readv` copies once,
  but names the process by a PID that can be reused, and waits for a nested snapshot's missing pages. Not tried.
- **On two-core machines** the I/O thread of a relay takes about 2 s per GB, of which checksums and the kernel's
  clearing of packet buffers take 0.6, against 4.5 s for the first touch and 4 s for the tunnel.

## One page set

The transport had a plain bitmap, and the pager an atomic one. Inserting or erasing one page takes 1.9 ns in the first and
21 ns in the merged `PageSet`, which also keeps an atomic size (three alternating runs over 786,432 pages). At an estimated
four to six changes per page that is 0.02 to 0.03 core-seconds per GB, which does not justify a second class.
