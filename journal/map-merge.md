# Merging 9 GB of SAM on a parent with two cores

This describes one slice per clone, which [tasks](map-on-tasks.md) have replaced.

The full-size job (10 million pairs, 64 clones, 2-core machines) spent 26 s merging after its last
commit. These machines vary by a factor of two from minute to minute, so CPU seconds and runs that
alternate say more than single times.

## Limits

Measured on the parent with `bench/map_benchmark.py`, in quiet and in busy minutes:

| Resource | Rate | For this job |
|---|---|---|
| TCP into the parent from 8 hosts | 260 to 455 MB/s, using both cores | 4 to 7 s for 1.8 GB compressed; 21 to 36 s for the text |
| zstd, one thread | 0.9 GB/s when busy | 10 s |
| `write` into a pipe and `cksum` | 1.1 to 2.5 GB/s, using both cores | 4 to 8 s |

The earlier assumption was a link of 1.1 Gbit/s, from an all-to-all transfer. One host alone receives
three times that. All three limits use the same two cores, so their sum is what counts, not their maximum.

## The old path

The holder compressed each chunk at every read. The parent's daemon decoded it, and the text then
passed a Unix socket, a protobuf parse, a range buffer and the pipe. The ranges in flight covered
64 MiB of text, so they all came from one host, over one connection.

## Changes, in order

| Change | Measurement | Before | After |
|---|---|---|---|
| Store chunks compressed, and decode them only in the command | Full size, after the last commit, one run each | 26.1 s | 19.4 s |
| `vmsplice` from fresh huge pages | Local, parent on two cores, 2.2 GB | 3.02, 3.50, 3.73 s | 2.43, 2.73, 3.20 s |
| | 6 machines, 7 GB, CPU seconds | 24.5, 25.2 | 24.1, 23.7 |
| Decode on two threads | Local, as above | 2.43, 2.73, 3.20 s | 2.83, 2.97, 3.10 s |
| | 20 clones on 5 machines, 7 GB | 17.5, 21.6 s | 15.5, 22.7 s |
| 16 ranges in flight instead of 8 | The same | 19.7, 24.2, 18.8 s | 15.3, 18.6 s |
| 32 ranges of half the size (not kept) | The same | | 17.2, 21.2 s |
| Read from the replica with fewer reads in progress | The same, not alternated | 15.3, 18.6 s | 14.8, 11.0 s |

The second thread was a wrong guess for two cores. The parent was 18 to 45% idle and the decoding
thread nearly saturated, but the idle time came from the network: a log of each range's duration showed
0.2 s from most hosts and 1.3 to 1.8 s from a few, and a merge in order waits for the slowest. Choosing
a replica at random still sent half of the ranges there. The threads stay because one thread would cap
a larger parent at about 1 GB/s; that gain was not measured.

`vmsplice` from a reused buffer would save the clearing of pages too, but is wrong if the reader
splices the pages on, as `pv` does. Each huge page is therefore written once and then dropped.

After the first change the parent's time was: zstd 24%, the pipe and `cksum` 22%, the tunnel 13%, TLS
and gRPC 14%, idle 24%. After the last it has no idle time.

## The compression level

Chunks of 1 MiB, one thread. Size, and MB/s to compress and to decompress:

| Level | SAM, constant qualities | SAM, realistic qualities |
|---|---|---|
| -1 | 0.230, 523, 2,095 | 0.424, 316, 1,454 |
| 1 | 0.195, 348, 2,044 | 0.347, 308, 1,384 |
| 3 | 0.187, 369, 2,029 | 0.321, 198, 1,349 |
| 5, matches from 7 bytes | 0.173, 178, 2,083 | 0.305, 122, 1,354 |
| 7, matches from 7 bytes | 0.168, 94, 2,306 | 0.295, 65, 1,498 |

Level 3 was chosen first, since 64 clones compress for one link. But minimap2 writes a short slice in
one burst at its end, so compression delays the commit, and on bare bases level 3 runs at 0.6 times
the speed of level 1. [result-replication.md](result-replication.md) has the commit times. Level 1 stays.

## Not built

| Option | Why |
|---|---|
| Merging a slice before its commit | A pipe cannot take back the output of an attempt that fails |
| Smaller first slices, so that the merge overlaps the alignment | Changes bwa's output between releases, and delays the last slice by as much as it gains |
| Spooling later slices to the parent's disk while an earlier one runs | Commits are spread over 15 s, so it gains a few seconds, and needs disk space for the whole output |
| LZ4 | By estimate, its larger frames cost more in the tunnel and TLS than its decoder saves |
