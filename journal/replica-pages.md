# Serving pages from a replica

## Problem

A first job on 62 separate machines took 77 s with a detached parent, and 33 s with an attached one. A replica is decompressed and hashed in chunks of 1 MiB, the reader
kept 16 of them, and every reply to a fault starts at a random page. Each read of a chunk also read and hashed the replica's whole table of hashes, which is 0.4 MB at 12 GB.

## Options

| Option | Verdict |
|---|---|
| Answer a fault with its whole chunk | Not built. With 256 waiting threads, a fault would wait for 256 MB |
| Store replicas uncompressed, and read single pages | Not built. It doubles the disk space and the time of `serve --detach`, and leaves existing images slow |
| Keep each segment of 2 MiB until it has yielded as many pages as it has | Chosen. Any order reads the file once |

That cache can reach the image's size. It is marked with `MADV_FREE`, so the kernel reclaims it like page cache, and admission need not count it. A reclaimed page reads as zeros. Each page is compared
with its digest after it has been copied out, which was due anyway, and a mismatch reads the segment again. The cache ends with the last launch.

## Measurements

`bench/image/cold_start.py`: minimap2's index of 3 GB, 8,000 reads, two clones, no link cap, and the whole pool on 6 cores. One run each.

| First job | Before | After |
|---|---|---|
| Attached | 1.6 s | 2.0 s |
| Detached | 25.8 s | 5.0 s |

The detached job keeps all six cores busy. In a profile of 36 CPU s, zstd took 9.6, the two hashes of each page 2.7, the replica's own hash 2.6, and the receivers' disk caches 4.2.
