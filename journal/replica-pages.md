# A detached parent on cold hosts

## Problem

A detached parent's image took 109 s to reach 63 cold machines, and an attached one's 14 s. Its clones started after 4.4 s, and `serve --detach` took 50 s.
A replica is decompressed and hashed in chunks of 1 MiB, the reader kept 16 of them, and every reply to a fault starts at a random page. Each miss decompressed its chunk
twice and hashed it twice. `CompressionPolicy` took that wait for the cost of compression, and turned compression off.

## The source

| Option | Verdict |
|---|---|
| Answer a fault with its whole chunk | Not built. With 256 waiting threads, a fault would wait for 256 MB |
| Store replicas uncompressed, and read single pages | Not built. It doubles the disk space and the upload, and leaves existing images slow |
| Store frames that are ready for the wire | Not built. It needs a new format, and a scheduler that sends fixed groups of pages. Half of the source's cores were idle below, so it would gain nothing there yet |
| Keep a segment of 2 MiB until it has yielded as many pages as it has | The first version. Offers and repairs read a page twice, which frees a segment early |
| Keep each segment until the last transfer ends | Chosen |

The caches of a host stay within what admission leaves, and are marked with `MADV_FREE`, so they never refuse a clone. A reclaimed page reads as zeros. Each page is hashed
after its copy into the frame and compared with its sealed digest, and that hash is also the frame's. So the first read of a segment skips the replica's own SHA-256. A mismatch
repeats the read with all checks, and only that read reports damage. The source states how long it has waited for loads, and the policy discounts that share.

## One machine

`bench/image/cold_start.py`: an index of 0.83 GB, which with its open file makes an image file of 1.48 GB; 100,000 reads, two clones, no link cap, and the whole pool on 6 cores
of a busy machine. The builds ran alternately, and each output was checked. Each row adds to the one above.

| Build | `serve --detach`, s | First output, s | MB sent for 827 |
|---|---|---|---|
| 0.6.0 | 11.1, 7.0, 6.3 | 9.0, 6.2, 7.7 | 833 to 835 |
| The segment cache | 8.8, 5.8, 6.2 | 2.0, 2.0, 1.7 | 660 to 711 |
| Parallel capture, compression, hashes and destinations | 5.8, 4.3, 4.4 | 1.8, 1.8, 1.6 | 704 to 725 |
| Deferred disk cache; the second host receives while it writes | 5.2, 4.4, 4.8 | 2.5, 1.7, 1.8 | 556 to 708 |
| For comparison, an attached parent | 1.0, 1.2, 1.9 | 1.3, 1.6, 1.5 | 657 to 764 |

The last step gains nothing here. With `memory_limit_mib = 64` on the source, whose cache then holds a thirteenth of the index, the first output took 2.5 and 3.2 s, against 6.7 and 6.3 s.
The daemon's peak size was 162 to 166 MB, against 96 to 106.

Before the parallel stages, a GB of image file cost the source 5.9 CPU s: zstd 3.0, the kernel 1.4, SHA-256 and TLS 0.9. It cost the second host about 4, and on each host one thread had about 3 of them.

## Separate machines

The question, which one machine cannot answer: with 64 cold hosts of 4 cores and an index of 3 GB, how long do `serve` and the first output take, attached and detached,
against all-to-all TCP of the compressed bytes into fresh memory, and why did the clones start late?

A submitter with 8 cores, and 62 hosts with 4; two more had another kernel. The relay, no link cap, and 2 million reads, with checked outputs. minimap2 builds the index from FASTA in about 14 s,
which leaves an image of 4.2 GB. A host receives about 1.75 GB of it. The daemons restarted before each run. Traffic passes through tunnels that use the hosts' cores.
The machines got slower during these 20 minutes: the hosts with over a quarter of their time stolen rose from about 4 to 12. So only neighbouring rows compare. All have the segment cache and the parallel stages.

| Run, in order | `serve`, s | Start of the clones, s | First output: half; 90%; last host, s | Floor: half; last host, s | Ratio at half |
|---|---|---|---|---|---|
| Attached | 14.1 | 3.5 | 21.4; 21.5; 21.9 | 14.0; 16.0, scaled from 1.4 GB | 1.53 |
| Detached | 33.9 | 4.3 | 27.5; 27.8; 27.9 | 14.9; 16.2, likewise | 1.85 |
| Detached, no disk cache | 41.9 | 4.0 | 21.8; 21.9; 22.0 | | |
| **Final build**, detached | 31.7 | 0.65 | 26.7; 26.8; 26.9 | 20.6; 22.4 | 1.30 |
| The same, attached | 15.3 | 0.67 | 16.9; 17.1; 17.1 | 21.8; 23.8 | 0.78 |
| The same, detached | 105.7 | 0.79 | 30.5; 30.7; 31.3 | 17.2; 18.4 | 1.77 |
| Detached, with gRPC's estimate of the window | 57.4 | 0.63 | 30.9; 31.1; 33.2 | | |
| Final build, detached, no disk cache | 38.7 | 0.66 | 20.7; 21.0; 21.3 | | |
| Detached, no wake-ups of the deferred disk cache | 54.0 | 0.80 | 30.1; 30.5; 31.1 | 22.5; 24.3 | 1.34 |

The hosts that had no task that counted, 3 to 11, are left out. The floor allocates only the compressed bytes, and uses small pages. It varies too much to be a true lower bound.

| Share of the cores during the transfer | Computing | Kernel | Network | Stolen | Idle | MiB/s received |
|---|---|---|---|---|---|---|
| Attached: the median host | 16% | 39% | 3% | 3% | 37% | 111 |
| Attached: the 8 busiest | 8% | 21% | 2% | 58% | 13% | 54 |
| Detached, 26.7 s: the median host | 11% | 29% | 3% | 2% | 53% | 68 |
| Detached: the 8 busiest | 7% | 27% | 2% | 53% | 11% | 50 |
| Detached: the source | 12% | 11% | 3% | 3% | 72% | |

The source is no longer the limit. The tail is under a second, because the hosts share one stream. In the slow runs that stream goes at about the rate of the hosts whose time is stolen, and in the
fast ones it leaves them behind.

**The late start had nothing to do with stored images.** An attached parent had it too. It was each daemon's first walk of `/usr`, here 156,000 files, and from a cold disk it also delayed the first task
by 6 s more. A machine's daemon now walks at its start. The remaining 0.6 to 0.8 s is also what a warm launch of this image takes, so the target of 0.5 s is missed.

**The disk cache still costs 5 to 10 s, for an unknown reason.** Writing it during the transfer kept each disk 31% busy. It is now deferred, and whole blocks use direct I/O, which wrote 1.4 GB/s there
against 0.45 through new page cache. The disks are now 1 to 2% busy, and the median host needs a sixth less CPU time for each byte, but the gap to a pool without a disk cache has not closed.
**Wrong guess:** the wake-up of its thread for each frame. The last row is without those, and that change was dropped. Next, defer the first 256 MiB too, and log why the group keeps slow members.

**`serve --detach` misses the load plus 10 s.** The upload of 2.1 GB takes 18 s at best, at 130 MB/s with neither host busy, whereas one TCP stream reached 260 to 460 MB/s. Receiving while writing
raised it from between 85 and 111. The runs of 106 and 57 s chose a second host with half of its time stolen. The likely limit is a round trip for each chunk: with its estimate of the window off, gRPC returns to a window
of 64 KiB, whatever `GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES` says ([grpc#39585](https://github.com/grpc/grpc/pull/39585)). The one run with the estimate on had such a slow host, and so proves nothing.
